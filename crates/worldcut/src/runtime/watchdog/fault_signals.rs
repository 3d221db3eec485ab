//! Reports the handler or job that causes a segmentation fault, or another fault of the processor, and
//! a job that calls `exit`.
//!
//! `signal_hook` cannot serve here: its handlers do not run on the alternate stack, on which the
//! standard library detects a stack overflow.

#![expect(unsafe_code, reason = "a signal handler is the only code that runs after a fault")]

use std::ffi::{c_int, c_void};
use std::io;
use std::ptr::{null, null_mut};
use std::sync::{Arc, OnceLock};

use libc::{SA_ONSTACK, SA_SIGINFO, SIG_DFL, sigaction, siginfo_t};
use worldcut_core::api::get_running_job;
use worldcut_protocol::quarantine::HandlerTracker;

use super::{FatalReporter, find_own_handler};

const SIGNALS: [c_int; 4] = [libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE];

type Action = extern "C" fn(c_int, *mut siginfo_t, *mut c_void);

struct State {
    tracker: Arc<HandlerTracker>,
    reporter: Arc<FatalReporter>,
    /// The earlier action of each of [`SIGNALS`].
    previous_actions: [sigaction; SIGNALS.len()],
}

static STATE: OnceLock<State> = OnceLock::new();

/// Does nothing after the first call in a process.
pub(super) fn install_handlers(
    tracker: Arc<HandlerTracker>,
    reporter: Arc<FatalReporter>,
) -> io::Result<()> {
    let previous_actions = SIGNALS.map(read_action);
    if STATE.set(State { tracker, reporter, previous_actions }).is_err() {
        return Ok(());
    }
    for (signal, mut action) in SIGNALS.into_iter().zip(previous_actions) {
        if action.sa_sigaction == SIG_DFL || action.sa_flags & SA_SIGINFO != 0 {
            action.sa_sigaction = handle_fault as Action as usize;
            action.sa_flags = SA_SIGINFO | SA_ONSTACK;
            // SAFETY: `handle_fault` is async-signal-safe.
            if unsafe { sigaction(signal, &action, null_mut()) } != 0 {
                return Err(io::Error::last_os_error());
            }
        }
    }
    // SAFETY: `report_exiting_job` does not unwind, and uses no thread-local with a destructor.
    match unsafe { libc::atexit(report_exiting_job) } {
        0 => Ok(()),
        _ => Err(io::Error::other("cannot register an exit handler")),
    }
}

/// `exit` runs this on its caller's thread.
extern "C" fn report_exiting_job() {
    if let (Some(state), Some(job)) = (STATE.get(), get_running_job()) {
        state.reporter.report_handler(job);
    }
}

fn read_action(signal: c_int) -> sigaction {
    // SAFETY: zeros are a valid `sigaction`, and the call only writes to it.
    unsafe {
        let mut action = std::mem::zeroed();
        sigaction(signal, null(), &mut action);
        action
    }
}

/// Runs the earlier action first. That of the standard library aborts after a stack overflow, for
/// which this frame must stay small, and otherwise restores the default action.
extern "C" fn handle_fault(signal: c_int, info: *mut siginfo_t, context: *mut c_void) {
    let index = SIGNALS.iter().position(|other| *other == signal);
    let (Some(state), Some(index)) = (STATE.get(), index) else { return };
    // SAFETY: any other action was installed with `SA_SIGINFO`, and the kernel passes a valid `info`.
    unsafe {
        match state.previous_actions[index].sa_sigaction {
            SIG_DFL => {
                libc::signal(signal, SIG_DFL);
                // It is blocked until this function returns.
                libc::raise(signal);
            }
            action => std::mem::transmute::<usize, Action>(action)(signal, info, context),
        }
        report_fault(state, signal, (*info).si_code);
    }
}

/// Only the kernel sends a positive `signal_code`. An action that has not restored the default has
/// handled the fault, as a script engine's does.
#[inline(never)]
fn report_fault(state: &State, signal: c_int, signal_code: c_int) {
    if signal_code > 0
        && read_action(signal).sa_sigaction == SIG_DFL
        && let Some(handler) = find_own_handler(&state.tracker)
    {
        state.reporter.report_handler(handler);
    }
}
