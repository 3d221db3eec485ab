//! Measures the share of its TCP segments to other nodes that this process sends again.
//!
//! TCP repairs most losses within a round trip, so the leader cannot see them in its own
//! measurements. The rest take a retransmission timeout, and each of those delays a snapshot. The
//! host's counters would include acknowledgements, clients and other programs.
//!
//! A peer that is unreachable says nothing about this host's link, so what a connection sends during
//! an outage is left out.

use std::os::fd::OwnedFd;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use worldcut_protocol::settings::HEARTBEAT_PERIOD;

/// A sample goes on until it has this many segments.
const MIN_SEGMENT_COUNT: u32 = 200;
/// Its result expires after this time. A process whose links are local may never finish another.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(5);

/// The data segments that all links have sent, and the retransmissions among them. Both wrap around.
static TOTALS: [AtomicU32; 2] = [const { AtomicU32::new(0) }; 2];

/// The kernel's counters for one connection.
#[derive(Clone, Copy)]
struct SocketState {
    /// As in [`TOTALS`].
    counts: [u32; 2],
    /// A retransmission timeout has expired, and the repeated segment is still unacknowledged.
    is_timed_out: bool,
}

/// Leaves out the segments of each outage, and of the periods before and after it.
#[derive(Default)]
struct OutageFilter {
    counts: [u32; 2],
    /// The increase in the last period, which an outage may have ended.
    pending: [u32; 2],
    was_timed_out: bool,
}

impl OutageFilter {
    /// Returns the increase to add to [`TOTALS`].
    fn filter_counts(&mut self, SocketState { counts, is_timed_out }: SocketState) -> [u32; 2] {
        let increase = subtract_counts(counts, std::mem::replace(&mut self.counts, counts));
        if std::mem::replace(&mut self.was_timed_out, is_timed_out) || is_timed_out {
            self.pending = [0; 2];
            return [0; 2];
        }
        std::mem::replace(&mut self.pending, increase)
    }
}

/// Adds the segments of one connection to [`TOTALS`].
pub(super) struct SegmentCounter {
    socket: OwnedFd,
    filter: OutageFilter,
    read_time: Instant,
}

impl SegmentCounter {
    /// The repeats of the handshake are not counted, since the peer may have been unreachable.
    pub(super) fn new(socket: OwnedFd) -> Self {
        let counts = read_state(&socket).map_or([0; 2], |state| state.counts);
        let filter = OutageFilter { counts, ..OutageFilter::default() };
        Self { socket, filter, read_time: Instant::now() }
    }

    pub(super) fn update_totals(&mut self) {
        if self.read_time.elapsed() < HEARTBEAT_PERIOD {
            return;
        }
        self.read_time = Instant::now();
        let Some(state) = read_state(&self.socket) else { return };
        for (total, increase) in TOTALS.iter().zip(self.filter.filter_counts(state)) {
            total.fetch_add(increase, Relaxed);
        }
    }
}

#[derive(Default)]
pub(crate) struct RetransmissionMeter {
    /// At the start of the current sample.
    totals: [u32; 2],
    percent: u32,
    /// When the last sample ended.
    sample_time: Option<Instant>,
}

impl RetransmissionMeter {
    /// Returns the percentage in the last sample, or 0 if that has expired or the kernel has no such counters.
    pub(crate) fn measure_percent(&mut self) -> u32 {
        self.update_recent_percent(
            Instant::now(),
            TOTALS.each_ref().map(|total| total.load(Relaxed)),
        )
    }

    fn update_recent_percent(&mut self, now: Instant, totals: [u32; 2]) -> u32 {
        let old_totals = self.totals;
        let percent = self.update_percent(totals);
        if self.totals != old_totals {
            self.sample_time = Some(now);
        }
        if self.sample_time.is_some_and(|time| now < time + SAMPLE_LIFETIME) { percent } else { 0 }
    }

    fn update_percent(&mut self, totals: [u32; 2]) -> u32 {
        let [sent_count, repeated_count] = subtract_counts(totals, self.totals);
        if sent_count >= MIN_SEGMENT_COUNT {
            (self.totals, self.percent) = (totals, repeated_count.saturating_mul(100) / sent_count);
        }
        self.percent
    }
}

fn subtract_counts(new: [u32; 2], old: [u32; 2]) -> [u32; 2] {
    [0, 1].map(|index| new[index].wrapping_sub(old[index]))
}

#[cfg(target_os = "linux")]
fn read_state(socket: &OwnedFd) -> Option<SocketState> {
    let socket = std::os::fd::AsRawFd::as_raw_fd(socket);
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` has only integers, and the kernel writes at most `length` bytes to it.
    #[expect(unsafe_code, reason = "socket2 and rustix do not have `TCP_INFO`")]
    let (result, info) = unsafe {
        let mut info = std::mem::zeroed::<libc::tcp_info>();
        let value = (&raw mut info).cast();
        (libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, value, &mut length), info)
    };
    let counts = [info.tcpi_data_segs_out, info.tcpi_total_retrans];
    (result == 0).then_some(SocketState { counts, is_timed_out: info.tcpi_retransmits > 0 })
}

#[cfg(not(target_os = "linux"))]
fn read_state(_: &OwnedFd) -> Option<SocketState> {
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_percentage_is_that_of_the_last_sample_with_enough_segments() {
        let mut meter = RetransmissionMeter::default();
        let totals = [[20, 10], [1_000, 150], [1_010, 160], [3_000, 160]];
        assert_eq!(totals.map(|totals| meter.update_percent(totals)), [0, 15, 15, 0]);
    }

    #[test]
    fn a_sample_expires_if_too_few_segments_follow() {
        let (mut meter, start) = (RetransmissionMeter::default(), Instant::now());
        let readings = [(0, [1_000, 150]), (4, [1_010, 150]), (5, [1_020, 150]), (6, [2_000, 250])];
        let percents = readings.map(|(seconds, totals)| {
            meter.update_recent_percent(start + Duration::from_secs(seconds), totals)
        });
        assert_eq!(percents, [15, 15, 0, 10]);
    }

    #[test]
    fn the_retransmissions_of_an_outage_are_left_out_and_those_of_a_lossy_link_are_not() {
        let sum_counts = |states: &[([u32; 2], bool)]| {
            let mut filter = OutageFilter::default();
            states.iter().fold([0, 0], |sum, &(counts, is_timed_out)| {
                let increase = filter.filter_counts(SocketState { counts, is_timed_out });
                [sum[0] + increase[0], sum[1] + increase[1]]
            })
        };
        let lossy = [([10, 1], false), ([20, 3], false), ([30, 4], false), ([40, 4], false)];
        assert_eq!(sum_counts(&lossy), [30, 4]);
        let outage = [
            ([10, 0], false),
            ([15, 1], false),
            ([16, 2], true),
            ([17, 3], true),
            ([40, 12], false),
            ([50, 12], false),
            ([60, 12], false),
        ];
        assert_eq!(sum_counts(&outage), [20, 0]);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn only_segments_with_data_are_counted() {
        use std::io::{Read, Write};
        use std::net::{TcpListener, TcpStream};

        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut receiver, _) = listener.accept().unwrap();
        for _ in 0..3 {
            sender.write_all(&[0]).and_then(|()| receiver.read_exact(&mut [0])).unwrap();
        }
        let counts = [sender, receiver].map(|socket| read_state(&socket.into()).unwrap().counts);
        assert_eq!(counts.map(|[sent_count, repeated_count]| sent_count - repeated_count), [3, 0]);
    }
}
