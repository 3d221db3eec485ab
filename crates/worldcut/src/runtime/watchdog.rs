//! Ends a server whose handler hangs, and reports a handler that hung or aborted the process.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rustix::process::Signal;
use rustix::time::{ClockId, clock_gettime};
use signal_hook_registry::register_sigaction;
use worldcut_core::quarantine::{HandlerId, Probe, Verdict};

use super::fatal_report::{FatalReporter, read_saved_handler};

/// The watchdog counts its own checks, so that a pause of the whole process blames no handler.
const CHECKS_PER_TIMEOUT: u32 = 8;

/// How many timeouts a handler that uses no CPU may take.
const BLOCKED_TIMEOUT_FACTOR: u32 = 10;

/// Linux's `si_code` of a signal to one thread, as from `abort`. An operator's `kill` has another,
/// and says nothing about the handler that happens to be running.
const SI_TKILL: i32 = -6;

thread_local! {
    static IS_TICK_THREAD: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// Watches the handlers that the calling thread runs. If one aborts or runs for `timeout`, the
/// process ends after `send_report` has returned, or after another `timeout`. `send_report`
/// succeeds if the handler is quarantined.
///
/// Returns the handler that the previous process with this `path` could not have quarantined.
pub(crate) fn start_watchdog(
    probe: Arc<Probe>,
    path: &Path,
    timeout: Duration,
    send_report: impl Fn(HandlerId, Verdict) -> Result<()> + Clone + Send + 'static,
) -> Result<Option<HandlerId>> {
    let previous = read_saved_handler(path);
    let send_last_report = send_report.clone();
    let reporter = FatalReporter::start(path, timeout, move |handler| {
        send_last_report(handler, Verdict::Fatal)
    })?;

    IS_TICK_THREAD.set(true);
    let (signal_probe, signal_reporter) = (probe.clone(), reporter.clone());
    let handle_abort = move |signal_code| {
        if signal_code == SI_TKILL
            && IS_TICK_THREAD.get()
            && let Some((_, handler)) = signal_probe.get_running_handler()
        {
            signal_reporter.report_handler(handler);
        }
        _ = signal_hook::low_level::emulate_default_handler(Signal::ABORT.as_raw());
    };
    // SAFETY: the action is async-signal-safe. It loads atomics and a constant-initialized
    // thread-local without a destructor, and calls `pwrite`, `send`, `recv`, `sigaction`,
    // `sigprocmask`, `raise` and `abort`.
    #[expect(unsafe_code, reason = "a signal handler is the only code that runs after an abort")]
    unsafe { register_sigaction(Signal::ABORT.as_raw(), move |info| handle_abort(info.si_code)) }?;

    let status_path = std::fs::canonicalize("/proc/thread-self/status").unwrap_or_default();
    let watch = move || {
        let handler = wait_for_hang(&probe, &status_path, timeout, send_report);
        reporter.report_handler(handler);
        std::process::abort();
    };
    std::thread::Builder::new().name("watchdog".into()).spawn(watch)?;

    Ok(previous)
}

/// A starved process sits in one handler too, so the handler must also have used the CPU, or be
/// blocked. It may wait for a lock that a starved thread holds, so it must then stay blocked for much
/// longer, or have stalled another server too, which the leader knows.
fn wait_for_hang(
    probe: &Probe,
    status_path: &Path,
    timeout: Duration,
    send_report: impl Fn(HandlerId, Verdict) -> Result<()>,
) -> HandlerId {
    let (mut previous, mut repeat_count, mut first_cpu_time) = (None, 0_u32, Duration::ZERO);
    loop {
        std::thread::sleep(timeout / CHECKS_PER_TIMEOUT);
        let running = probe.get_running_handler();
        let cpu_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
        let cpu_time = cpu_time.expect("CPU time is not negative");
        repeat_count = repeat_count.saturating_add(1);
        if std::mem::replace(&mut previous, running) != running {
            (repeat_count, first_cpu_time) = (0, cpu_time);
        }
        let is_spinning = cpu_time - first_cpu_time >= timeout / 2;
        let timeout_count = repeat_count / CHECKS_PER_TIMEOUT;
        let Some((_, handler)) = running.filter(|_| timeout_count > 0) else { continue };
        if is_spinning {
            return handler;
        }
        if !repeat_count.is_multiple_of(CHECKS_PER_TIMEOUT) {
            continue;
        }
        let status = std::fs::read_to_string(status_path).unwrap_or_default();
        // This thread can be starved too, so the handler may have returned before that read.
        let is_current = probe.get_running_handler() == running;
        match judge_stall(&status, timeout_count).filter(|_| is_current) {
            Some(Verdict::Fatal) => return handler,
            Some(verdict) if send_report(handler, verdict).is_ok() => return handler,
            _ => {}
        }
    }
}

/// `status` is the tick thread's file in `/proc`, or empty on a system without one.
fn judge_stall(status: &str, timeout_count: u32) -> Option<Verdict> {
    match status.lines().find_map(|line| line.strip_prefix("State:\t")?.chars().next()) {
        // The thread is waiting for a core.
        Some('R') => None,
        _ if timeout_count >= BLOCKED_TIMEOUT_FACTOR => Some(Verdict::Fatal),
        // It may be waiting for swapped memory, as would an heir on the same host.
        Some('D') => None,
        _ => Some(Verdict::Stalled { timeout_count }),
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_runnable_thread_is_never_blocked_and_one_that_waits_for_a_disk_only_in_the_end() {
        let runnable = std::fs::read_to_string("/proc/thread-self/status").unwrap();
        let list_verdicts = |state| {
            let status = runnable.replace("R (running)", state);
            [1, BLOCKED_TIMEOUT_FACTOR].map(|timeout_count| judge_stall(&status, timeout_count))
        };
        let (stalled, fatal) = (Some(Verdict::Stalled { timeout_count: 1 }), Some(Verdict::Fatal));
        assert_eq!(list_verdicts("R (running)"), [None, None]);
        assert_eq!(list_verdicts("D (disk sleep)"), [None, fatal]);
        assert_eq!(list_verdicts("S (sleeping)"), [stalled, fatal]);
    }
}
