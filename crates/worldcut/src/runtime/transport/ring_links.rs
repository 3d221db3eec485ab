//! The links of one thread that carry their frames in [shared rings](super::ring).
//!
//! The thread reads and writes the rings itself, with no task and no system call. Each link keeps
//! its socket, which shows when the peer has exited.

use std::task::{Context, Poll};

use foldhash::HashMap;
use tokio::sync::oneshot;

use super::Destination;
use super::frame::MAX_BODY_BYTES;
use super::link::Endpoint;
use super::ring::{CorruptRing, RingPair, WakeOn};
use super::wake_up::WakeUps;

/// A link drops new frames while this many bytes wait for space in its ring.
const MAX_UNSENT_BYTES: usize = 32 << 20;

/// The largest empty buffer that is kept for reuse.
const MAX_RETAINED_BYTES: usize = 512 << 10;

/// The rings of one connection.
pub(super) struct RingStream {
    rings: RingPair,
    wake_ups: WakeUps,
    pub destination: Destination,
    /// Closed with the connection. Dropping it closes the connection.
    connection: Option<oneshot::Sender<()>>,
    /// The start of a packet whose end has not arrived.
    partial_packet: Vec<u8>,
    /// A packet of which only `sent_bytes` have fitted the ring.
    unsent_packet: Vec<u8>,
    sent_bytes: usize,
    /// The frames that wait for `unsent_packet`.
    queued_frames: Vec<u8>,
}

impl RingStream {
    pub(super) fn new(rings: RingPair, wake_ups: WakeUps, connection: oneshot::Sender<()>) -> Self {
        Self {
            rings,
            wake_ups,
            destination: Destination::Uncounted,
            connection: Some(connection),
            partial_packet: Vec::new(),
            unsent_packet: Vec::new(),
            sent_bytes: 0,
            queued_frames: Vec::new(),
        }
    }

    fn is_open(&self) -> bool {
        self.connection.as_ref().is_some_and(|connection| !connection.is_closed())
    }

    /// This and the next two methods return whether the peer needs a wake-up.
    fn write_frames(&mut self, frames: &mut Vec<u8>, is_urgent: bool) -> Result<bool, CorruptRing> {
        if !self.unsent_packet.is_empty() {
            if self.queued_frames.len() < MAX_UNSENT_BYTES {
                self.queued_frames.extend_from_slice(frames);
            }
            return Ok(false);
        }
        let transfer = self.rings.write_packet(frames, is_urgent)?;
        if frames.len() - transfer.byte_count > MAX_RETAINED_BYTES {
            (self.unsent_packet, self.sent_bytes) = (std::mem::take(frames), transfer.byte_count);
        } else {
            self.unsent_packet.extend_from_slice(&frames[transfer.byte_count..]);
        }
        Ok(transfer.must_wake_peer)
    }

    fn write_backlog(&mut self) -> Result<bool, CorruptRing> {
        let mut must_wake_peer = false;
        while !self.unsent_packet.is_empty() {
            let transfer = self.rings.write_packet(&self.unsent_packet[self.sent_bytes..], true)?;
            must_wake_peer |= transfer.must_wake_peer;
            self.sent_bytes += transfer.byte_count;
            if self.sent_bytes < self.unsent_packet.len() {
                break;
            }
            (self.unsent_packet, self.sent_bytes) = (std::mem::take(&mut self.queued_frames), 0);
        }
        Ok(must_wake_peer)
    }

    /// `buffer` is empty before and after. All links share it, so it stays in the cache.
    fn read_frames(
        &mut self,
        buffer: &mut Vec<u8>,
        deliver: impl FnOnce(&[u8]),
    ) -> Result<bool, CorruptRing> {
        let source =
            if self.partial_packet.is_empty() { &mut *buffer } else { &mut self.partial_packet };
        let mut bytes = std::mem::take(source);
        let transfer = self.rings.read_packets(&mut bytes)?;
        if transfer.byte_count > 0 {
            deliver(bytes.drain(..transfer.byte_count).as_slice());
        }
        if bytes.is_empty() {
            bytes.shrink_to(MAX_RETAINED_BYTES);
            *buffer = bytes;
        } else if bytes.len() <= MAX_BODY_BYTES + MAX_UNSENT_BYTES {
            self.partial_packet = bytes;
        } else {
            return Err(CorruptRing);
        }
        Ok(transfer.must_wake_peer)
    }

    /// Wakes the peer if `result` asks for that, and closes the connection if it is an error.
    fn handle_result(&mut self, peer: Endpoint, result: Result<bool, CorruptRing>) {
        match result {
            Ok(true) => self.wake_ups.wake_peer(),
            Ok(false) => {}
            Err(error) => {
                tracing::warn!("closing the link to {peer}: {error}");
                self.connection = None;
            }
        }
    }
}

#[derive(Default)]
pub(super) struct RingLinks {
    /// Oldest first. A peer has two if both ends dialed at once.
    streams: Vec<(Endpoint, RingStream)>,
    /// The index in `streams` of each peer's newest.
    indices: HashMap<Endpoint, usize>,
    read_buffer: Vec<u8>,
}

impl RingLinks {
    pub(super) fn add_stream(&mut self, peer: Endpoint, stream: RingStream) {
        self.indices.insert(peer, self.streams.len());
        self.streams.push((peer, stream));
    }

    /// Takes `frames` if `peer` has a ring, and otherwise leaves them.
    pub(super) fn write_frames(&mut self, peer: Endpoint, frames: &mut Vec<u8>, is_urgent: bool) {
        let stream = self.indices.get(&peer).map(|index| &mut self.streams[*index].1);
        if let Some(stream) = stream.filter(|stream| stream.is_open()) {
            stream.destination.add_bytes(frames.len());
            let result = stream.write_frames(frames, is_urgent);
            stream.handle_result(peer, result);
            frames.clear();
        }
    }

    /// Passes the whole frames that have arrived to `deliver`, and writes those that lacked space.
    pub(super) fn poll(&mut self, mut deliver: impl FnMut(Endpoint, &[u8])) {
        let old_count = self.streams.len();
        self.streams.retain(|(_, stream)| stream.is_open());
        if self.streams.len() < old_count {
            self.indices = self.streams.iter().map(|(peer, _)| *peer).zip(0..).collect();
        }
        for (peer, stream) in &mut self.streams {
            let result = stream
                .read_frames(&mut self.read_buffer, |frames| deliver(*peer, frames))
                .and_then(|must_wake_peer| Ok(stream.write_backlog()? || must_wake_peer));
            stream.handle_result(*peer, result);
        }
    }

    /// Is ready if any peer has sent a wake-up since the last call.
    pub(super) fn poll_wake_up(&self, context: &mut Context) -> Poll<()> {
        let streams = self.streams.iter();
        let woken = streams.filter(|(_, stream)| stream.wake_ups.poll_wake_up(context).is_ready());
        if woken.count() > 0 { Poll::Ready(()) } else { Poll::Pending }
    }

    /// Call this before the thread waits. If it returns true, the thread must poll again instead.
    pub(super) fn request_wake_up(&self, wake_on: WakeOn) -> bool {
        self.streams.iter().any(|(_, stream)| stream.rings.request_wake_up(wake_on))
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::fs::File;
    use std::future::poll_fn;
    use std::os::unix::fs::FileExt;

    use tokio::sync::oneshot::error::TryRecvError;
    use worldcut_protocol::ids::{NodeId, Role};

    use super::super::ring::tests::create_ends;
    use super::super::wake_up::WakeUpFiles;
    use super::*;

    const PEER: Endpoint = Endpoint::Node(NodeId::new(Role::Server, 0));

    /// Returns the links of both ends with their connections, and the file of the rings.
    fn create_links() -> ([(RingLinks, oneshot::Receiver<()>); 2], File) {
        let ((first, second, file), files) = (create_ends(), WakeUpFiles::create().unwrap());
        let [own, peer] = [&files.peer, &files.own].map(|file| file.try_clone().unwrap());
        let build_links = |(rings, files): (RingPair, WakeUpFiles)| {
            let (mut links, (sender, connection)) = (RingLinks::default(), oneshot::channel());
            links.add_stream(PEER, RingStream::new(rings, files.activate().unwrap(), sender));
            (links, connection)
        };
        ([(first, files), (second, WakeUpFiles { own, peer })].map(build_links), file)
    }

    /// Returns whether `links` has had a wake-up since the last call.
    async fn take_wake_up(links: &RingLinks) -> bool {
        // This polls the files.
        tokio::task::yield_now().await;
        poll_fn(|context| Poll::Ready(links.poll_wake_up(context).is_ready())).await
    }

    #[tokio::test]
    async fn each_requested_wake_up_arrives_once() {
        let ([(mut writer, _first), (mut reader, _second)], _) = create_links();
        for wake_on in [WakeOn::AnyWrite, WakeOn::Nothing, WakeOn::AnyWrite, WakeOn::AnyWrite] {
            assert!(!reader.request_wake_up(wake_on));
            writer.write_frames(PEER, &mut vec![1], false);
            assert_eq!(take_wake_up(&reader).await, wake_on == WakeOn::AnyWrite);
            assert!(!take_wake_up(&reader).await && !take_wake_up(&writer).await);
            reader.poll(|_, frames| assert_eq!(frames, [1]));
        }
    }

    #[tokio::test]
    async fn a_reader_that_was_paused_gets_whole_packets_in_order_up_to_the_limit() {
        const PACKET_BYTES: usize = MAX_UNSENT_BYTES / 4;
        let ([(mut writer, _first), (mut reader, _second)], _) = create_links();
        for index in 0..8 {
            writer.write_frames(PEER, &mut vec![index; PACKET_BYTES], false);
        }
        let mut indices = Vec::new();
        while reader.request_wake_up(WakeOn::UrgentWrite) {
            reader.poll(|_, frames| {
                for packet in frames.chunks(PACKET_BYTES) {
                    assert!(packet == vec![packet[0]; PACKET_BYTES]);
                    indices.push(packet[0]);
                }
            });
            if take_wake_up(&writer).await {
                writer.poll(|_, _| {});
            }
        }
        assert_eq!(indices, [0, 1, 2, 3, 4]);
    }

    #[tokio::test]
    async fn a_corrupt_ring_closes_its_connection_and_a_closed_connection_takes_no_frames() {
        let ([(mut reader, mut first), (mut writer, second)], file) = create_links();
        file.write_at(&[0xff; 8], 0).unwrap();
        reader.poll(|_, frames| panic!("delivered {frames:?}"));
        assert_eq!(first.try_recv(), Err(TryRecvError::Closed));
        drop(second);
        for links in [&mut reader, &mut writer] {
            let mut frames = vec![1];
            links.write_frames(PEER, &mut frames, false);
            links.poll(|_, frames| panic!("delivered {frames:?}"));
            assert!(frames == [1] && !links.request_wake_up(WakeOn::AnyWrite));
        }
    }

    #[tokio::test]
    async fn a_large_packet_waits_for_the_ring_without_a_copy() {
        let ([(mut writer, _first), (mut reader, _second)], _) = create_links();
        let expected = Vec::from_iter((0..4 << 20).map(|index: u32| (index % 251) as u8));
        let (mut packet, mut received) = (expected.clone(), Vec::new());
        let address = packet.as_ptr();
        writer.write_frames(PEER, &mut packet, false);
        assert_eq!(writer.streams[0].1.unsent_packet.as_ptr(), address);
        while reader.request_wake_up(WakeOn::AnyWrite) {
            reader.poll(|_, frames| received.extend_from_slice(frames));
            writer.poll(|_, _| {});
        }
        assert!(packet.is_empty() && received == expected);
    }
}
