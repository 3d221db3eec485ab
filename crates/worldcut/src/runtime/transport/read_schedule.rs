//! When a node reads its rings.
//!
//! A wake-up costs a node more than the frames that cause it, because its caches are cold. So while
//! frames keep arriving, it reads once in each period by its own timer, and only urgent ones wake it.

use std::time::Duration;

use worldcut_protocol::node::Time;

/// Tokio rounds a deadline and then its timeout up to milliseconds, so a timer is this late on average.
const TIMER_DELAY: Duration = Duration::from_millis(1);

/// Returns the time of the next read, or `None` if the next frame should wake the node.
///
/// The node wakes at `deadline` anyway, as for its tick, so the reads divide the time until then evenly.
pub(super) fn schedule_read(
    now: Time,
    deadline: Time,
    last_input: Time,
    period: Duration,
) -> Option<Time> {
    if period <= TIMER_DELAY || now >= last_input + period {
        return None;
    }
    let remaining = deadline.saturating_sub(now);
    Some(match remaining.div_duration_f32(period).round() as u32 {
        ..=1 => deadline,
        read_count => now + (remaining / read_count).saturating_sub(TIMER_DELAY),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_divide_the_time_until_the_deadline_and_stop_after_an_empty_period() {
        let schedule_read_ms = |times_ms: [u64; 4]| {
            let [now, deadline, last_input, period] = times_ms.map(Duration::from_millis);
            schedule_read(now, deadline, last_input, period).map(|time| time.as_millis())
        };
        assert_eq!(schedule_read_ms([2, 50, 2, 14]), Some(17));
        assert_eq!(schedule_read_ms([32, 50, 30, 14]), Some(50));
        assert_eq!(schedule_read_ms([32, 50, 18, 14]), None);
        assert_eq!(schedule_read_ms([2, 50, 2, 1]), None);
    }
}
