//! The threads of a process: one for the node, a few for heavy I/O, and two pools for jobs.
//!
//! A panic in a task or a job aborts the process, because a node that has silently lost one
//! would still send heartbeats.

use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{LazyLock, OnceLock};
use std::time::Duration;

use tokio::runtime::{Builder, Handle, LocalOptions, Runtime};
use tokio::task::JoinHandle;

/// A pool passes its jobs to each idle thread in rotation, and each thread keeps its own cache of
/// freed memory. With a long timeout, all the threads of one burst would stay (`journal/decisions/soak.md`).
const IDLE_THREAD_TIMEOUT: Duration = Duration::from_millis(250);

const MAX_BACKGROUND_THREAD_COUNT: usize = 8;

static BACKGROUND_THREAD_COUNT: OnceLock<usize> = OnceLock::new();

/// Runs `future`, and every task that it spawns, on the calling thread.
pub fn block_on<F: Future>(future: F) -> F::Output {
    block_on_with_idle_hook(|| {}, future)
}

/// Like [`block_on`], and calls `on_idle` whenever the thread is about to wait for I/O or a timer.
pub(crate) fn block_on_with_idle_hook<F: Future>(
    on_idle: impl Fn() + Send + Sync + 'static,
    future: F,
) -> F::Output {
    let mut builder = Builder::new_current_thread();
    let runtime = builder.enable_all().on_thread_park(on_idle).build_local(LocalOptions::default());
    runtime.expect("the process can create a runtime").block_on(future)
}

/// Returns the runtime for I/O that would stall a tick: handshakes, the bulk lane and large
/// writes. Its blocking pool runs urgent jobs.
pub(super) fn get_io_runtime() -> &'static Handle {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        let mut builder = Builder::new_multi_thread();
        builder.thread_keep_alive(IDLE_THREAD_TIMEOUT);
        builder.worker_threads(count_cores().min(4)).thread_name("io").enable_all();
        builder.build().expect("the process can create a runtime")
    });
    RUNTIME.handle()
}

/// Runs `future` in [`get_io_runtime`], and cancels it if the caller is cancelled.
pub(super) async fn run_on_io_thread<T: Send + 'static>(
    future: impl Future<Output = T> + Send + 'static,
) -> T {
    let (sender, result) = tokio::sync::oneshot::channel();
    let _task = Task::spawn(get_io_runtime(), async { _ = sender.send(future.await) });
    result.await.expect("the I/O runtime never shuts down")
}

/// Runs `work` at once, on an idle thread or a new one.
pub(super) fn spawn_urgent_job(work: impl FnOnce() + Send + 'static) {
    get_io_runtime().spawn_blocking(|| abort_on_panic(work));
}

/// Limits the background pool to this server's share of the cores that no tick thread of the host's
/// `server_count` servers needs. Once every core is busy, even with low-priority threads, the kernel
/// queues two tick threads on one. Call this before the first job.
pub(super) fn reserve_tick_cores(server_count: usize) {
    let thread_count = count_server_background_threads(count_cores(), server_count);
    BACKGROUND_THREAD_COUNT.set(thread_count).expect("no background job has started");
}

fn count_server_background_threads(core_count: usize, server_count: usize) -> usize {
    (core_count / server_count.max(1)).saturating_sub(1).clamp(1, MAX_BACKGROUND_THREAD_COUNT)
}

/// Queues `work` for a bounded pool of low-priority threads.
pub(super) fn spawn_background_job(work: impl FnOnce() + Send + 'static) {
    static POOL: LazyLock<Runtime> = LazyLock::new(|| {
        let thread_count = BACKGROUND_THREAD_COUNT
            .get_or_init(|| count_cores().clamp(2, MAX_BACKGROUND_THREAD_COUNT));
        build_low_priority_pool("background", *thread_count)
    });
    POOL.spawn_blocking(|| abort_on_panic(work));
}

/// Runs one of the game's jobs at a low priority.
pub(super) fn spawn_game_job(work: impl FnOnce() + Send + 'static) {
    use worldcut_protocol::node::GAME_JOB_THREAD_COUNT;
    static POOL: LazyLock<Runtime> =
        LazyLock::new(|| build_low_priority_pool("game-job", GAME_JOB_THREAD_COUNT));
    POOL.spawn_blocking(|| abort_on_panic(work));
}

fn build_low_priority_pool(name: &str, thread_count: usize) -> Runtime {
    let mut builder = Builder::new_current_thread();
    builder.thread_keep_alive(IDLE_THREAD_TIMEOUT);
    builder.max_blocking_threads(thread_count).thread_name(name);
    #[cfg(target_os = "linux")]
    builder.on_thread_start(super::tuning::demote_thread);
    builder.build().expect("the process can create a runtime")
}

pub(super) fn abort_on_panic<T>(work: impl FnOnce() -> T) -> T {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| std::process::abort())
}

pub(crate) fn abort_task_on_panic<F: Future>(future: F) -> impl Future<Output = F::Output> {
    let mut future = Box::pin(future);
    poll_fn(move |context| abort_on_panic(|| future.as_mut().poll(context)))
}

/// Returns the first result of [`read_core_count`].
pub(crate) fn count_cores() -> usize {
    static COUNT: LazyLock<usize> = LazyLock::new(read_core_count);
    *COUNT
}

/// Reads the thread's affinity and the control group's files, which an operator may change.
pub(super) fn read_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// A spawned future, which is cancelled when this value is dropped.
pub(super) struct Task(JoinHandle<()>);

impl Task {
    pub(super) fn spawn(
        runtime: &Handle,
        future: impl Future<Output = ()> + Send + 'static,
    ) -> Self {
        Self(runtime.spawn(abort_task_on_panic(future)))
    }

    pub(super) fn is_finished(&self) -> bool {
        self.0.is_finished()
    }

    /// Waits until the task has finished. After that it must not be called again.
    pub(super) async fn join(&mut self) {
        _ = (&mut self.0).await;
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_background_threads_of_a_host_leave_a_core_for_each_tick_thread() {
        for (core_count, server_count) in [(2, 1), (4, 2), (16, 8), (16, 2), (64, 1)] {
            let thread_count = count_server_background_threads(core_count, server_count);
            assert!((thread_count + 1) * server_count <= core_count, "{core_count} cores");
        }
        assert_eq!(count_server_background_threads(32, 250), 1);
    }
}
