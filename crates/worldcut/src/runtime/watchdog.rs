//! Ends a server whose handler hangs, and reports a handler that hung, or a handler or job that ended
//! the process.

mod fault_signals;

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::Signal;
use signal_hook_registry::register_sigaction;
use worldcut_core::api::get_running_job;
use worldcut_core::compatibility::is_tracing_layout;
use worldcut_protocol::quarantine::{HandlerFault, HandlerId, HandlerTracker};

use super::escaping::defer_backtraces;
use super::fatal_report::{FatalReporter, read_saved_handler};
use super::log_writer::wait_for_log;
use super::thread_monitor::{ThreadMonitor, ThreadState};

/// The watchdog counts its own checks, so that a pause of the whole process is no handler timeout.
const CHECKS_PER_TIMEOUT: u32 = 8;

/// How many timeouts a handler that uses no CPU may take.
const BLOCKED_TIMEOUT_FACTOR: u32 = 10;

/// The shortest time between the messages of two panics of one handler.
const PANIC_LOG_PERIOD: Duration = Duration::from_secs(10);

/// How long the tick thread waits for the log before it takes it for blocked.
const PANIC_LOG_TIMEOUT: Duration = Duration::from_millis(20);

/// Linux's `si_code` of a signal to one thread, as from `abort`. An operator's `kill` has another,
/// and says nothing about the handler that happens to be running.
const SI_TKILL: i32 = -6;

thread_local! {
    static IS_TICK_THREAD: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
    /// `exit` runs the destructors of its caller's thread-locals before anything else.
    static EXIT_GUARD: OnceCell<ExitGuard> = const { OnceCell::new() };
}

struct ExitGuard {
    tracker: Arc<HandlerTracker>,
    reporter: Arc<FatalReporter>,
}

impl Drop for ExitGuard {
    fn drop(&mut self) {
        if let Some((_, handler)) = self.tracker.get_running_handler() {
            self.reporter.report_handler(handler);
        }
    }
}

/// Returns the handler or the job that the calling thread is running. It is async-signal-safe.
fn find_own_handler(tracker: &HandlerTracker) -> Option<HandlerId> {
    match IS_TICK_THREAD.get() {
        true => tracker.get_running_handler().map(|(_, handler)| handler),
        false => get_running_job(),
    }
}

/// Watches the handlers that the calling thread runs. If one exits, aborts, faults or runs for `timeout`,
/// the process ends after `send_report` has returned, or after another `timeout`. `send_report`
/// succeeds if the handler is quarantined. A job that exits, aborts or faults is reported too.
///
/// Returns the handler that the previous process with this `path` could not have quarantined.
pub(crate) fn start_watchdog(
    tracker: Arc<HandlerTracker>,
    path: &Path,
    timeout: Duration,
    send_report: impl Fn(HandlerId, HandlerFault) -> Result<()> + Clone + Send + 'static,
) -> Result<Option<HandlerId>> {
    let previous = read_saved_handler(path);
    let send_last_report = send_report.clone();
    let reporter = FatalReporter::start(path, timeout, move |handler| {
        send_last_report(handler, HandlerFault::Fatal)
    })?;

    IS_TICK_THREAD.set(true);
    limit_panic_messages(tracker.clone());
    EXIT_GUARD.with(|guard| {
        _ = guard.set(ExitGuard { tracker: tracker.clone(), reporter: reporter.clone() })
    });
    let (signal_tracker, signal_reporter) = (tracker.clone(), reporter.clone());
    let handle_abort = move |signal_code| {
        if signal_code == SI_TKILL
            && let Some(handler) = find_own_handler(&signal_tracker)
        {
            signal_reporter.report_handler(handler);
        }
        _ = signal_hook::low_level::emulate_default_handler(Signal::ABORT.as_raw());
    };
    // SAFETY: the action is async-signal-safe. It loads atomics and constant-initialized
    // thread-locals without a destructor, and calls `pwrite`, `send`, `recv`, `sigaction`,
    // `sigprocmask`, `raise` and `abort`.
    #[expect(unsafe_code, reason = "a signal handler is the only code that runs after an abort")]
    unsafe { register_sigaction(Signal::ABORT.as_raw(), move |info| handle_abort(info.si_code)) }?;

    fault_signals::install_handlers(tracker.clone(), reporter.clone())?;

    let thread =
        ThreadMonitor::for_current_thread().context("cannot open /proc/thread-self/stat")?;
    let watch = move || {
        let handler = wait_for_hang(&tracker, &thread, timeout, send_report);
        reporter.report_handler(handler);
        std::process::abort();
    };
    std::thread::Builder::new().name("watchdog".into()).spawn(watch)?;

    Ok(previous)
}

/// A player can make a handler or a job panic thousands of times a second. The engine's panics all print.
fn limit_panic_messages(tracker: Arc<HandlerTracker>) {
    let (print_panic, next_times) = (std::panic::take_hook(), Mutex::new(BTreeMap::new()));
    std::panic::set_hook(Box::new(move |info| {
        if is_tracing_layout() {
            return;
        }
        if let Some(handler) = find_own_handler(&tracker) {
            let (now, mut next_times) = (Instant::now(), next_times.lock().unwrap());
            if next_times.get(&handler.tag).is_some_and(|time| now < *time) {
                return;
            }
            next_times.insert(handler.tag, now + PANIC_LOG_PERIOD);
            drop(next_times);
            // The earlier hook writes on this thread, so this line first tests the log. It may be a
            // game's crash reporter, and so is skipped only if it would block.
            tracing::error!("{handler} has panicked");
            if !wait_for_log(PANIC_LOG_TIMEOUT) {
                return tracing::error!("{handler} {info}");
            }
            return defer_backtraces(|| print_panic(info));
        }
        print_panic(info);
    }));
}

/// A starved process sits in one handler too, so the handler must also have used the CPU, or be
/// blocked. It may wait for a lock that a starved thread holds, so it must then stay blocked for much
/// longer, or have stalled another server too, which the leader knows.
fn wait_for_hang(
    tracker: &HandlerTracker,
    thread: &ThreadMonitor,
    timeout: Duration,
    send_report: impl Fn(HandlerId, HandlerFault) -> Result<()>,
) -> HandlerId {
    let (mut previous, mut repeat_count, mut blocked_count) = (None, 0_u32, 0);
    let mut first_cpu_time = Duration::ZERO;
    loop {
        std::thread::sleep(timeout / CHECKS_PER_TIMEOUT);
        let Some((sequence, handler)) = tracker.get_running_handler() else { continue };
        let Some((state, cpu_time)) = thread.read_sample() else { continue };
        repeat_count += 1;
        if previous.replace(sequence) != Some(sequence) {
            (repeat_count, blocked_count, first_cpu_time) = (0, 0, cpu_time);
        }
        // This thread can be starved too, so the handler may have returned before the sample.
        let has_returned = tracker.get_running_handler().is_none_or(|(it, _)| it != sequence);
        if repeat_count < CHECKS_PER_TIMEOUT || has_returned {
            continue;
        }
        if cpu_time.saturating_sub(first_cpu_time) >= timeout / 2 {
            return handler;
        }
        if repeat_count.is_multiple_of(CHECKS_PER_TIMEOUT) {
            match classify_stall(state, &mut blocked_count) {
                Some(HandlerFault::Fatal) => return handler,
                Some(fault) if send_report(handler, fault).is_ok() => return handler,
                _ => {}
            }
        }
    }
}

/// Takes the tick thread's `state` at the end of a timeout, and counts it unless it is runnable.
fn classify_stall(state: ThreadState, blocked_count: &mut u32) -> Option<HandlerFault> {
    *blocked_count += u32::from(state != ThreadState::Runnable);
    match state {
        _ if *blocked_count >= BLOCKED_TIMEOUT_FACTOR => Some(HandlerFault::Fatal),
        ThreadState::Sleeping => Some(HandlerFault::Stalled { timeout_count: *blocked_count }),
        // A new owner on the same host would wait for a core, or for swapped memory, as well.
        ThreadState::Runnable | ThreadState::WaitingForDisk => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_timeouts_in_which_the_thread_was_blocked_count() {
        let count = &mut 0;
        assert!((0..100).all(|_| classify_stall(ThreadState::Runnable, count).is_none()));
        let expected = Some(HandlerFault::Stalled { timeout_count: 1 });
        assert_eq!(classify_stall(ThreadState::Sleeping, count), expected);
        assert!((0..8).all(|_| classify_stall(ThreadState::WaitingForDisk, count).is_none()));
        assert_eq!(classify_stall(ThreadState::WaitingForDisk, count), Some(HandlerFault::Fatal));
    }
}
