//! Gives the tick thread the real-time scheduling class while it is late.
//!
//! On a host with few cores, the fair scheduler may leave the tick thread less time than its ticks
//! need, and a nice value has no effect on other sessions and control groups. A thread that is
//! always real-time instead delays the host's network processing by a whole tick
//! (`journal/decisions/real-machines.md`). Another thread makes the switch, because a late one may be waiting
//! for a core, or inside a long system. That thread's own delays reveal stalls of the host.

use std::convert::Infallible;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::Result;
use worldcut_core::server::Server;
use worldcut_protocol::ids::Role;
use worldcut_protocol::node::{NodeConfig, Time};
use worldcut_protocol::settings::TICK_PERIOD;

use super::stall_monitor::{MeasuredTimer, StallMonitor};
use super::threads::read_core_count;
use super::tuning::HugePageSwitch;
use super::{Credentials, Driver, FaultHooks, block_on};

/// How often the booster checks whether the tick thread has caught up.
const CHECK_PERIOD: Duration = Duration::from_millis(2);
/// A boosted thread is in the normal class for this long after each check. The kernel threads that
/// carry the host's packets can run on no other core, and every snapshot waits for those packets
/// (`journal/decisions/round-latency.md`).
const BOOST_BREAK: Duration = Duration::from_millis(1);
/// While a tick gap is at risk of exceeding its limit, only one of this many checks has that break
/// (`journal/decisions/slow-ticks.md`).
const URGENT_CHECKS_PER_BREAK: u32 = 4;
/// A server that cannot keep up is real-time for at most this many checks, and then normal for at
/// least [`MIN_PAUSE`] unless its gap is at risk.
const MAX_CHECK_COUNT: u32 = 20;
const MIN_PAUSE: Duration = Duration::from_millis(5);
/// The most of a host's processor time that all its servers together may take as real-time.
const MAX_HOST_SHARE: f32 = 0.5;
/// On a more crowded host, servers with [`MAX_HOST_SHARE`] would starve the other nodes.
const MAX_SERVERS_PER_CORE: f32 = 2.0;
/// Replaces [`MAX_HOST_SHARE`] on a crowded host. It covers a short wait for a core, but no overload.
const CROWDED_HOST_SHARE: f32 = 0.02;
/// How long a tick on a crowded host must be past its deadline before it is boosted.
const CROWDED_BOOST_DELAY: Duration = Duration::from_millis(10);
/// Counting the cores reads the control group's files, at real-time priority and outside any budget.
const CROWDING_CACHE_TIME: Duration = Duration::from_secs(5);
/// The same on a host that is not crowded, where an outdated count would allow too many boosts.
const CORE_COUNT_CACHE_TIME: Duration = Duration::from_millis(500);

/// The thread id that stands for the calling thread.
const CURRENT_THREAD: i32 = 0;

/// Like [`super::run_node`], and boosts the calling thread whenever a tick is late, if the process
/// has the permission. It also drives the [`HugePageSwitch`].
pub(crate) fn run_server(
    mut server: Server,
    config: &NodeConfig,
    credentials: &Credentials,
    hooks: &FaultHooks,
) -> Result<()> {
    let origin = Instant::now();
    server.set_clock(Arc::new(move || origin.elapsed()));
    let clock_hooks = hooks.clone();
    server.set_wall_clock(move |_| {
        clock_hooks.get_wall_time().duration_since(std::time::UNIX_EPOCH).unwrap_or_default()
    });
    server.set_coarse_clock(Arc::new(|| {
        let time = rustix::time::clock_gettime(rustix::time::ClockId::MonotonicCoarse);
        time.try_into().expect("monotonic time is not negative")
    }));
    server.set_core_count(super::count_cores());
    let timer = Arc::new(MeasuredTimer::new()?);
    match StallMonitor::for_current_thread(timer.clone()) {
        Ok(mut monitor) => server.set_thread_sampler(move || monitor.take_usage()),
        Err(error) => tracing::info!(%error, "long tick gaps will lack scheduler statistics"),
    }
    block_on(async {
        let driver = Driver::bind(server, config, credentials, hooks).await?;
        let booster = Arc::new(Booster::new(driver.get_start(), timer));
        let host_nodes = config.topology.list_host_nodes(config.id);
        let server_count = host_nodes.filter(|node| node.role == Role::Server).count();
        booster.clone().spawn_thread(server_count, config.settings.server.boost_late_ticks)?;
        let mut huge_pages = HugePageSwitch::new();
        let after_poll = move |server: &mut Server| {
            booster.set_urgent_period(server.get_urgent_period(booster.origin.elapsed()));
            booster.set_deadline(server.get_tick_deadline());
            huge_pages.set_rewriting(server.is_rewriting());
            if server.take_large_free() {
                super::purges::record_large_free();
            }
        };
        Ok(tokio::task::spawn_local(driver.run(after_poll)).await?)
    })
}

/// A token bucket of [`MAX_CHECK_COUNT`] checks for one server of a crowded host.
#[derive(Default)]
struct CrowdedBudget {
    /// The time at which the bucket is full again.
    refill_time: Time,
}

impl CrowdedBudget {
    /// Takes one check, or returns the time until one is available.
    fn take_check(&mut self, now: Time, servers_per_core: f32) -> Result<(), Duration> {
        let refill_period = CHECK_PERIOD.mul_f32(servers_per_core / CROWDED_HOST_SHARE);
        let refill_time = self.refill_time.max(now) + refill_period;
        let delay = refill_time.saturating_sub(now + refill_period * MAX_CHECK_COUNT);
        if !delay.is_zero() {
            return Err(delay);
        }
        self.refill_time = refill_time;
        Ok(())
    }
}

struct Booster {
    origin: Instant,
    /// The time since `origin` after which the tick thread is late.
    deadline_us: AtomicU64,
    /// The start and the end of [`Server::get_urgent_period`].
    urgent_period_us: [AtomicU64; 2],
    timer: Arc<MeasuredTimer>,
}

impl Booster {
    fn new(origin: Instant, timer: Arc<MeasuredTimer>) -> Self {
        Self { origin, deadline_us: u64::MAX.into(), urgent_period_us: Default::default(), timer }
    }

    /// Call this on the tick thread. A thread that cannot boost only measures its timer's delays.
    fn spawn_thread(self: Arc<Self>, server_count: usize, may_boost: bool) -> io::Result<()> {
        let thread_id = rustix::thread::gettid().as_raw_pid();
        let run = move || {
            let permission = set_realtime_priority(CURRENT_THREAD, 2);
            self.timer.is_realtime.store(permission.is_ok(), Relaxed);
            if may_boost {
                let set_priority = |priority| set_realtime_priority(thread_id, priority);
                let Err(error) =
                    permission.and_then(|()| self.boost_thread(server_count, set_priority));
                tracing::info!(%error, "late ticks get no real-time priority; see RLIMIT_RTPRIO");
            }
            loop {
                self.timer.sleep(TICK_PERIOD);
            }
        };
        std::thread::Builder::new().name("booster".into()).spawn(run).map(drop)
    }

    /// The booster sleeps until `deadline`, so a server that is on time never wakes it.
    fn set_deadline(&self, deadline: Time) {
        let deadline_us = convert_to_us(deadline);
        if self.deadline_us.load(Relaxed) != deadline_us {
            self.timer.record_delay();
            self.deadline_us.store(deadline_us, Relaxed);
            let delay = (deadline != Time::MAX).then(|| self.get_slack(Duration::ZERO));
            self.timer.set_alarm(delay).expect("the timer and its delay are valid");
        }
    }

    fn set_urgent_period(&self, period: Range<Time>) {
        let [start_us, end_us] = &self.urgent_period_us;
        start_us.store(convert_to_us(period.start), Relaxed);
        end_us.store(convert_to_us(period.end), Relaxed);
    }

    fn is_gap_at_risk(&self) -> bool {
        let [start_us, end_us] = self.urgent_period_us.each_ref().map(|it| it.load(Relaxed));
        (start_us..end_us).contains(&convert_to_us(self.origin.elapsed()))
    }

    /// Returns the time until the tick thread is `delay` past its deadline.
    fn get_slack(&self, delay: Duration) -> Duration {
        let deadline = Duration::from_micros(self.deadline_us.load(Relaxed));
        (deadline + delay).saturating_sub(self.origin.elapsed())
    }

    fn boost_thread(
        &self,
        server_count: usize,
        set_priority: impl Fn(libc::c_int) -> io::Result<()>,
    ) -> io::Result<Infallible> {
        let (mut budget, mut crowding) = (CrowdedBudget::default(), (0.0, Time::ZERO));
        loop {
            if !self.get_slack(Duration::ZERO).is_zero() {
                self.timer.wait_for_alarm()?;
                continue;
            }
            // With a budget for cores that the host has lost, boosts would starve its other nodes.
            let (servers_per_core, expiry_time) = crowding;
            if self.origin.elapsed() >= expiry_time {
                let servers_per_core = server_count as f32 / read_core_count() as f32;
                let cache_time = match servers_per_core > MAX_SERVERS_PER_CORE {
                    true => CROWDING_CACHE_TIME,
                    false => CORE_COUNT_CACHE_TIME,
                };
                crowding = (servers_per_core, self.origin.elapsed() + cache_time);
                continue;
            }
            if servers_per_core > MAX_SERVERS_PER_CORE {
                self.boost_within_budget(&mut budget, servers_per_core, &set_priority)?;
                continue;
            }
            let check_count =
                self.boost_until_on_time(&set_priority, |time| self.timer.sleep(time))?;
            let check_count = check_count.or(self.is_gap_at_risk().then_some(MAX_CHECK_COUNT));
            self.timer.sleep(compute_pause(check_count, servers_per_core));
        }
    }

    /// Returns the number of checks until the tick had caught up, or `None` after [`MAX_CHECK_COUNT`].
    fn boost_until_on_time(
        &self,
        set_priority: impl Fn(libc::c_int) -> io::Result<()>,
        sleep: impl Fn(Duration),
    ) -> io::Result<Option<u32>> {
        for check_count in 1..=MAX_CHECK_COUNT {
            set_priority(1)?;
            sleep(CHECK_PERIOD);
            if check_count % URGENT_CHECKS_PER_BREAK != 0 && self.is_gap_at_risk() {
                continue;
            }
            set_priority(0)?;
            sleep(BOOST_BREAK);
            if !self.get_slack(Duration::ZERO).is_zero() {
                return Ok(Some(check_count));
            }
        }
        Ok(None)
    }

    /// Boosts a tick on a crowded host while it is over [`CROWDED_BOOST_DELAY`] late and `budget` lasts.
    fn boost_within_budget(
        &self,
        budget: &mut CrowdedBudget,
        servers_per_core: f32,
        set_priority: impl Fn(libc::c_int) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut is_boosted = false;
        let pause = loop {
            let slack = self.get_slack(CROWDED_BOOST_DELAY);
            if !slack.is_zero() {
                break slack;
            }
            if let Err(delay) = budget.take_check(self.origin.elapsed(), servers_per_core) {
                break delay;
            }
            if !std::mem::replace(&mut is_boosted, true) {
                set_priority(1)?;
            }
            self.timer.sleep(CHECK_PERIOD);
        };
        if is_boosted {
            set_priority(0)?;
        }
        self.timer.sleep(pause.min(TICK_PERIOD));
        Ok(())
    }
}

fn convert_to_us(time: Time) -> u64 {
    time.as_micros().try_into().unwrap_or(u64::MAX)
}

/// Returns the pause after a boost that took `check_count` checks, or `None` if it ran out of them.
fn compute_pause(check_count: Option<u32>, servers_per_core: f32) -> Duration {
    let boost = CHECK_PERIOD * check_count.unwrap_or(MAX_CHECK_COUNT);
    let pause = boost.mul_f32(servers_per_core / MAX_HOST_SHARE).saturating_sub(boost);
    if check_count.is_some() { pause } else { pause.max(MIN_PAUSE) }
}

/// A `priority` of 0 selects the normal class, in which the thread's new threads start too.
fn set_realtime_priority(thread_id: i32, priority: libc::c_int) -> io::Result<()> {
    let class = if priority > 0 { libc::SCHED_RR } else { libc::SCHED_OTHER };
    let policy = class | libc::SCHED_RESET_ON_FORK;
    // SAFETY: the kernel's `sched_param` is one `int`, which it only reads.
    #[expect(unsafe_code, reason = "rustix has no `sched_setscheduler`, and musl's is a stub")]
    let result =
        unsafe { libc::syscall(libc::SYS_sched_setscheduler, thread_id, policy, &priority) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn servers_that_stay_late_leave_half_of_their_host_to_other_threads() {
        let boost = CHECK_PERIOD * MAX_CHECK_COUNT;
        for servers_per_core in [0.1, 0.5, 1.0, MAX_SERVERS_PER_CORE] {
            let pause = compute_pause(None, servers_per_core);
            assert!(pause >= MIN_PAUSE);
            assert!(boost.div_duration_f32(boost + pause) * servers_per_core < 0.501);
        }
    }

    /// Returns each priority of a tick that stays late, and the time for which the thread had it.
    fn list_boost_periods(urgent_period: Range<Time>) -> Vec<(libc::c_int, Duration)> {
        let booster = Booster::new(Instant::now(), Arc::new(MeasuredTimer::new().unwrap()));
        booster.set_deadline(Time::ZERO);
        booster.set_urgent_period(urgent_period);
        let periods = std::cell::RefCell::new(Vec::<(libc::c_int, Duration)>::new());
        let set_priority = |priority| {
            let mut periods = periods.borrow_mut();
            if periods.last().is_none_or(|(last, _)| *last != priority) {
                periods.push((priority, Duration::ZERO));
            }
            Ok(())
        };
        let sleep = |time| periods.borrow_mut().last_mut().unwrap().1 += time;
        assert_eq!(booster.boost_until_on_time(set_priority, sleep).unwrap(), None);
        periods.take()
    }

    #[test]
    fn a_tick_that_stays_late_lets_the_kernel_threads_of_its_core_run_every_few_milliseconds() {
        for pair in list_boost_periods(Time::ZERO..Time::ZERO).chunks(2) {
            let [(1, boost), (0, pause)] = *pair else { panic!("unexpected periods {pair:?}") };
            assert!(boost <= Duration::from_millis(3) && 2 * pause >= boost, "{pair:?}");
        }
    }

    #[test]
    fn a_tick_whose_gap_is_at_risk_has_fewer_breaks_and_its_boost_ends_with_one() {
        let expected = [(1, Duration::from_millis(8)), (0, BOOST_BREAK)].repeat(5);
        assert_eq!(list_boost_periods(Time::ZERO..Time::MAX), expected);
    }

    #[test]
    fn a_late_tick_on_a_crowded_host_gets_a_boost_that_ends() {
        let booster = Booster::new(Instant::now(), Arc::new(MeasuredTimer::new().unwrap()));
        booster.set_deadline(Time::ZERO);
        let (sender, receiver) = std::sync::mpsc::channel();
        let set_priority = move |priority| sender.send(priority).map_err(io::Error::other);
        // The thread ends at its first boost after `receiver` is dropped.
        std::thread::spawn(move || booster.boost_thread(8 * read_core_count(), set_priority));
        for expected_priority in [1, 0] {
            assert_eq!(receiver.recv_timeout(Duration::from_secs(60)), Ok(expected_priority));
        }
    }

    #[test]
    fn servers_that_stay_late_take_one_burst_and_then_two_percent_of_a_crowded_host() {
        let idle_time = Duration::from_secs(3_600);
        for (servers_per_core, expected_refill_count) in [(2.5, 80), (8.0, 25), (40.0, 5)] {
            let mut budget = CrowdedBudget::default();
            let granted_checks: Vec<u32> = (0..10_010)
                .filter(|index| {
                    budget.take_check(idle_time + CHECK_PERIOD * *index, servers_per_core).is_ok()
                })
                .collect();
            let (burst, refills) = granted_checks.split_at(MAX_CHECK_COUNT as usize);
            assert_eq!(burst, Vec::from_iter(0..MAX_CHECK_COUNT));
            assert_eq!(refills.len(), expected_refill_count);
        }
    }
}
