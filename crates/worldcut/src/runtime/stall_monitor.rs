//! Measures what delays the tick thread, for the report of a long tick gap.

use std::fs::File;
use std::io::{self, Read};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use worldcut_protocol::protocol::tick_gap::ThreadUsage;

use super::thread_monitor::read_text;

/// The wake time of a thread that waits for the alarm.
const AT_ALARM: u64 = u64::MAX - 1;

/// The timer of one thread, whose delays another thread reads.
pub(super) struct MeasuredTimer {
    origin: Instant,
    /// The time since `origin` at which the current or last sleep should end.
    wake_time_us: AtomicU64,
    alarm: File,
    alarm_time_us: AtomicU64,
    max_delay_us: AtomicU64,
    pub is_realtime: AtomicBool,
}

impl MeasuredTimer {
    pub(super) fn new() -> io::Result<Self> {
        Ok(Self {
            alarm: timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?.into(),
            alarm_time_us: u64::MAX.into(),
            origin: Instant::now(),
            wake_time_us: u64::MAX.into(),
            max_delay_us: 0.into(),
            is_realtime: false.into(),
        })
    }

    /// The time between two calls counts as delay too.
    pub(super) fn sleep(&self, duration: Duration) {
        self.record_delay();
        self.wake_time_us.store((self.origin.elapsed() + duration).as_micros() as u64, SeqCst);
        std::thread::sleep(duration);
    }

    /// Makes [`Self::wait_for_alarm`] return after `delay`, and not at the previous alarm's time.
    pub(super) fn set_alarm(&self, delay: Option<Duration>) -> io::Result<()> {
        let time = delay.map(|delay| (self.origin.elapsed() + delay).as_micros() as u64);
        self.alarm_time_us.store(time.unwrap_or(u64::MAX), SeqCst);
        // A value of zero disarms the timer.
        let delay = delay.map_or(Duration::ZERO, |delay| delay.max(Duration::from_nanos(1)));
        let it_value = delay.try_into().map_err(io::Error::other)?;
        let value = Itimerspec { it_interval: Timespec::default(), it_value };
        Ok(timerfd_settime(&self.alarm, TimerfdTimerFlags::empty(), &value).map(drop)?)
    }

    /// Like [`Self::sleep`], until the alarm. It returns at once if that has expired since the last call.
    pub(super) fn wait_for_alarm(&self) -> io::Result<()> {
        self.record_delay();
        self.wake_time_us.store(AT_ALARM, SeqCst);
        let start_us = self.origin.elapsed().as_micros() as u64;
        (&self.alarm).read_exact(&mut [0; 8])?;
        let wake_time_us = self.alarm_time_us.load(SeqCst).max(start_us);
        self.wake_time_us.store(wake_time_us, SeqCst);
        Ok(())
    }

    /// Keeps the delay so far, which a new wake time or alarm would hide.
    pub(super) fn record_delay(&self) {
        self.max_delay_us.fetch_max(self.measure_delay_us(), SeqCst);
    }

    /// Returns the longest delay since the last call. It includes one that has not ended, because
    /// after a stall of the host the caller may run first.
    fn take_max_delay(&self) -> Duration {
        Duration::from_micros(self.measure_delay_us().max(self.max_delay_us.swap(0, SeqCst)))
    }

    fn measure_delay_us(&self) -> u64 {
        let wake_time_us = match self.wake_time_us.load(SeqCst) {
            AT_ALARM => self.alarm_time_us.load(SeqCst),
            time_us => time_us,
        };
        (self.origin.elapsed().as_micros() as u64).saturating_sub(wake_time_us)
    }
}

pub(super) struct StallMonitor {
    schedstat: File,
    timer: Arc<MeasuredTimer>,
    /// The nanoseconds on a core and in a run queue, and the minor and major page faults.
    totals: [u64; 4],
}

impl StallMonitor {
    pub(super) fn for_current_thread(timer: Arc<MeasuredTimer>) -> io::Result<Self> {
        let schedstat = File::open("/proc/thread-self/schedstat")?;
        Ok(Self { schedstat, timer, totals: [0; 4] })
    }

    /// Returns the usage since the last call. Only the monitored thread may call it.
    pub(super) fn take_usage(&mut self) -> Option<ThreadUsage> {
        let schedstat = read_text(&self.schedstat)?;
        let mut times_ns = schedstat.split(' ').map_while(|field| field.parse().ok());
        let (minor_total, major_total) = read_fault_counts()?;
        let totals = [times_ns.next()?, times_ns.next()?, minor_total, major_total];
        let previous = std::mem::replace(&mut self.totals, totals);
        let [cpu_ns, run_queue_ns, minor_fault_count, major_fault_count] =
            std::array::from_fn(|index| totals[index].saturating_sub(previous[index]));
        Some(ThreadUsage {
            cpu_time: Duration::from_nanos(cpu_ns),
            run_queue_time: Duration::from_nanos(run_queue_ns),
            minor_fault_count,
            major_fault_count,
            timer_delay: self.timer.take_max_delay(),
            is_timer_realtime: self.timer.is_realtime.load(SeqCst),
        })
    }
}

/// Returns the calling thread's numbers of minor and of major page faults. Each tick reads them, and
/// `/proc/thread-self/stat` would format fifty other fields too.
fn read_fault_counts() -> Option<(u64, u64)> {
    let mut usage = std::mem::MaybeUninit::<libc::rusage>::uninit();
    // SAFETY: the pointer is valid for a write, and a successful call initializes the whole value.
    #[expect(unsafe_code, reason = "rustix has no getrusage")]
    let usage = unsafe {
        (libc::getrusage(libc::RUSAGE_THREAD, usage.as_mut_ptr()) == 0).then(|| usage.assume_init())
    }?;
    Some((usage.ru_minflt as u64, usage.ru_majflt as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_writes_to_fresh_memory_count_as_minor_faults() {
        let mut monitor =
            StallMonitor::for_current_thread(MeasuredTimer::new().unwrap().into()).unwrap();
        monitor.take_usage();
        std::hint::black_box(vec![1u8; 64 << 20]);
        assert!(monitor.take_usage().unwrap().minor_fault_count > 0);
    }

    #[test]
    fn a_new_alarm_replaces_the_previous_one_and_its_delay_is_reported() {
        let (timer, stall) = (MeasuredTimer::new().unwrap(), Duration::from_millis(20));
        timer.set_alarm(Some(Duration::ZERO)).unwrap();
        let start = Instant::now();
        timer.set_alarm(Some(stall)).unwrap();
        timer.wait_for_alarm().unwrap();
        assert!(start.elapsed() >= stall);
        std::thread::sleep(stall);
        assert!(timer.take_max_delay() >= stall);
    }

    #[test]
    fn a_timer_delay_is_reported_before_and_after_its_thread_runs_again() {
        let (timer, stall) = (MeasuredTimer::new().unwrap(), Duration::from_millis(20));
        assert_eq!(timer.take_max_delay(), Duration::ZERO);
        timer.sleep(Duration::ZERO);
        std::thread::sleep(stall);
        assert!(timer.take_max_delay() >= stall);
        timer.sleep(Duration::ZERO);
        assert!(timer.take_max_delay() >= stall);
    }
}
