//! Links: lossy, bidirectional frame streams that outlive their connections.

use std::convert::Infallible;
use std::future::{pending, poll_fn};
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures_util::future::OptionFuture;
use tokio::io::{AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;
use worldcut_protocol::codec;
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::node::ForeignPeer;
use worldcut_protocol::protocol::admin::AdminReply;
use worldcut_protocol::protocol::trust::CertificateInfo;
use worldcut_protocol::protocol::{Lane, Message};
pub(super) use worldcut_protocol::router::Endpoint;
use worldcut_protocol::router::split_frames;

use super::connection::{ActiveStream, Peer, Stream, connect_link, connect_local_link};
use super::dialer::SYSTEM_DIALER;
use super::frame::{FrameReader, Frames, append_frame};
use super::outbox::{Batch, Outbox};
use super::rejection::CertificateRejection;
use super::retransmissions::SegmentCounter;
use super::ring::{RingPair, WakeOn};
use super::ring_links::{RingLinks, RingStream};
use super::wake_up::WakeUpFiles;
use super::{Shared, access, decode_message, local};
use crate::runtime::threads::{Task, get_io_runtime, run_on_io_thread};

/// The timeouts of consecutive connection attempts. Short ones find a healed network sooner than
/// the kernel's one-second SYN retransmission; the long one suits a slow network.
const CONNECT_TIMEOUTS_MS: [u64; 4] = [250, 250, 250, 900];

/// The pause after a failed attempt, and so the longest time to notice a restarted peer.
const REDIAL_DELAY: Duration = Duration::from_millis(50);

/// The pause after a peer turned out to be of another cluster or version.
const REJECTION_DELAY: Duration = Duration::from_secs(2);

/// The same for a peer of another world. Managers act only on a recent report of one.
const FOREIGN_PEER_DELAY: Duration = Duration::from_millis(250);

/// The most immediate attempts after a connection closed. An exiting process may still accept
/// one, since it closes its sockets one at a time.
const PROBE_COUNT: usize = 4;

/// The largest write buffer that a link keeps for reuse.
const MAX_RETAINED_BUFFER_BYTES: usize = 256 << 10;

/// The most bytes of messages that the owner's thread encodes and encrypts in one batch.
const MAX_INLINE_BATCH_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct LinkId {
    pub peer: Endpoint,
    pub lane: Lane,
}

impl LinkId {
    /// Returns the sizes of the link's outbox and read buffer.
    fn get_buffer_bytes(self) -> (usize, usize) {
        match self.lane {
            Lane::Control => (16 << 20, 2 << 10),
            Lane::World => (32 << 20, 32 << 10),
            Lane::Archive => (128 << 20, 32 << 10),
            Lane::Bulk => (128 << 20, 128 << 10),
        }
    }
}

/// What tasks tell the owner of a set of links.
pub(super) enum Input {
    Frames(Endpoint, Frames),
    /// The frames of the bulk lane or of a machine's tool, decoded by the thread that read them.
    Messages(NodeId, Vec<Message>),
    /// The peer's host refused a connection.
    Refusal(Endpoint),
    ForeignPeer(ForeignPeer),
    Rejection(NodeId, CertificateRejection),
    /// The listener accepted a connection. Pass it to [`Links::add_stream`].
    Accepted(LinkId, Stream),
    /// A connection has shared rings. Pass them to [`Links::add_rings`].
    Rings(Endpoint, RingStream),
    /// A link to a peer without an address closed. Pass it to [`Links::remove_link`].
    Closed(LinkId),
}

/// The links of one endpoint.
pub(super) struct Links {
    shared: Arc<Shared>,
    endpoint: Endpoint,
    /// Runs every lane but the bulk lane.
    runtime: Handle,
    inputs: mpsc::Sender<Input>,
    links: HashMap<LinkId, Link>,
    rings: RingLinks,
}

struct Link {
    outbox: Arc<Outbox>,
    streams: mpsc::Sender<Stream>,
    _task: Task,
}

impl Links {
    /// Creates links that report to `inputs`, and run in the current runtime.
    pub(super) fn new(
        shared: Arc<Shared>,
        endpoint: Endpoint,
        inputs: mpsc::Sender<Input>,
    ) -> Self {
        Self {
            shared,
            endpoint,
            runtime: Handle::current(),
            inputs,
            links: HashMap::default(),
            rings: RingLinks::default(),
        }
    }

    pub(super) fn send_message(&mut self, to: NodeId, message: Message) {
        let id = LinkId { peer: Endpoint::Node(to), lane: message.get_lane() };
        match id.lane {
            Lane::Control => self.get_outbox(id).push_frame(&message),
            Lane::World => self.get_outbox(id).push_world_message(message),
            Lane::Archive | Lane::Bulk => self.get_outbox(id).push_message(message),
        }
    }

    /// Sends the whole `frames` to or from a router, and leaves it empty.
    pub(super) fn send_frames(&mut self, peer: Endpoint, frames: &mut Vec<u8>, is_urgent: bool) {
        self.write_ring(peer, frames, is_urgent);
        if !frames.is_empty() {
            self.get_outbox(LinkId { peer, lane: Lane::World }).push_frames(frames);
        }
    }

    /// Takes the whole `frames` if `peer` has a ring, and otherwise leaves them.
    pub(super) fn write_ring(&mut self, peer: Endpoint, frames: &mut Vec<u8>, is_urgent: bool) {
        if !frames.is_empty() && !self.shared.is_partitioned_from(peer.get_node()) {
            self.rings.write_frames(peer, frames, is_urgent);
        }
    }

    /// Passes the whole frames that have arrived in rings to `deliver`.
    pub(super) fn poll_rings(&mut self, mut deliver: impl FnMut(Endpoint, &[u8])) {
        self.rings.poll(|peer, frames| {
            if !self.shared.is_partitioned_from(peer.get_node()) {
                deliver(peer, frames);
            }
        });
    }

    /// See [`RingLinks::request_wake_up`].
    pub(super) fn request_wake_up(&self, wake_on: WakeOn) -> bool {
        self.rings.request_wake_up(wake_on)
    }

    /// Waits for a wake-up that [`Self::request_wake_up`] has asked for, or for space in a full ring.
    pub(super) async fn wait_for_wake_up(&self) {
        poll_fn(|context| self.rings.poll_wake_up(context)).await;
    }

    pub(super) fn add_rings(&mut self, peer: Endpoint, mut stream: RingStream) {
        stream.destination = self.shared.classify_peer(peer);
        self.rings.add_stream(peer, stream);
    }

    fn get_outbox(&mut self, id: LinkId) -> &Outbox {
        &self.get_link(id).outbox
    }

    pub(super) fn add_stream(&mut self, id: LinkId, stream: Stream) {
        // If the queue is full, the stream closes and its peer dials again.
        _ = self.get_link(id).streams.try_send(stream);
    }

    pub(super) fn remove_link(&mut self, id: LinkId) {
        self.links.remove(&id);
    }

    fn get_link(&mut self, id: LinkId) -> &Link {
        self.links.entry(id).or_insert_with(|| {
            let outbox = Arc::new(Outbox::new(id.get_buffer_bytes().0));
            let (streams, stream_receiver) = mpsc::channel(2);
            let worker = Worker {
                id,
                shared: self.shared.clone(),
                endpoint: self.endpoint,
                outbox: outbox.clone(),
                inputs: self.inputs.clone(),
                streams: streams.clone(),
            };
            let runtime = if id.lane == Lane::Bulk { get_io_runtime() } else { &self.runtime };
            Link { outbox, streams, _task: Task::spawn(runtime, worker.run(stream_receiver)) }
        })
    }
}

/// What the tasks of one link share.
#[derive(Clone)]
struct Worker {
    id: LinkId,
    shared: Arc<Shared>,
    endpoint: Endpoint,
    outbox: Arc<Outbox>,
    inputs: mpsc::Sender<Input>,
    streams: mpsc::Sender<Stream>,
}

impl Worker {
    async fn run(self, mut streams: mpsc::Receiver<Stream>) {
        let mut probe_count = 0;
        loop {
            // An accepted stream does not cancel a handshake: if both ends dialled at once, each
            // would cancel the stream that the other has just accepted.
            let mut attempt = None;
            let stream = tokio::select! {
                biased;
                Some(stream) = streams.recv() => stream,
                never = self.dial(probe_count, &mut attempt) => match never {},
            };
            if let Err(error) = self.serve_streams(stream, &mut streams).await {
                self.record_stall(&error);
                tracing::debug!("{:?} link to {} closed: {error}", self.id.lane, self.id.peer);
            }
            probe_count = if self.needs_exit_report() { PROBE_COUNT } else { 0 };
        }
    }

    /// Only managers and tools act on the exit of a manager. If all other nodes probed it too, its
    /// next process would get their handshakes at once, which stalls the traffic of its host.
    fn needs_exit_report(&self) -> bool {
        self.id.peer.get_node().role != Role::Manager
            || matches!(self.shared.id.role, Role::Manager | Role::Tool)
    }

    /// Writes to the newest stream until it fails. The stream before it is still read, since a
    /// peer that dialled at the same time may regard that one as the newest.
    async fn serve_streams(
        &self,
        stream: Stream,
        streams: &mut mpsc::Receiver<Stream>,
    ) -> io::Result<()> {
        let (mut reader, mut writer, mut segments) = self.start_reader(stream)?;
        let mut _previous_reader = None;
        let (mut buffer, destination) = (Vec::new(), self.shared.classify_peer(self.id.peer));
        loop {
            tokio::select! {
                biased;
                Some(stream) = streams.recv() => {
                    let new_reader;
                    (new_reader, writer, segments) = self.start_reader(stream)?;
                    _previous_reader = Some(std::mem::replace(&mut reader, new_reader));
                    continue;
                }
                () = reader.join() => return Ok(()),
                () = self.outbox.wait_for_data() => {}
            }
            let batch = self.outbox.take_batch(std::mem::take(&mut buffer));
            if self.is_partitioned() {
                continue;
            }
            destination.add_bytes(batch.count_bytes());
            let is_inline =
                batch.message_bytes <= MAX_INLINE_BATCH_BYTES || self.id.lane == Lane::Bulk;
            let mut write = pin!(async move {
                let write = write_batch(writer, batch);
                if is_inline { write.await } else { run_on_io_thread(write).await }
            });
            // If both ends finished their writes before they read the stream that the other has
            // dialled, two writes that exceed the socket buffers would deadlock.
            let mut next_writer = None;
            let result = loop {
                let stream = tokio::select! {
                    biased;
                    result = &mut write => break result,
                    Some(stream) = streams.recv() => stream,
                };
                let (new_reader, new_writer, new_segments) = self.start_reader(stream)?;
                _previous_reader = Some(std::mem::replace(&mut reader, new_reader));
                next_writer = Some((new_writer, new_segments));
            };
            match next_writer {
                // A failed write to the previous stream does not affect the new one.
                Some(next_writer) => (writer, segments) = next_writer,
                None => (writer, buffer) = result?,
            }
            segments.iter_mut().for_each(SegmentCounter::update_totals);
        }
    }

    fn start_reader(
        &self,
        mut stream: Stream,
    ) -> io::Result<(Task, WriteHalf<ActiveStream>, Option<SegmentCounter>)> {
        let (peer, rings) = (stream.peer.clone(), stream.rings.take());
        // A gateway reports for its whole machine.
        let is_gateway = self.endpoint.get_node().role == Role::Gateway;
        let segments =
            is_gateway.then(|| stream.clone_tcp_socket()).flatten().map(SegmentCounter::new);
        let stream = stream.activate(self.id.get_buffer_bytes().1)?;
        let (reader, writer) = tokio::io::split(stream);
        Ok((
            Task::spawn(&Handle::current(), self.clone().read_stream(reader, peer, rings)),
            writer,
            segments,
        ))
    }

    async fn read_stream(
        self,
        reader: ReadHalf<ActiveStream>,
        Peer { certificate, is_operator }: Peer,
        rings: Option<(RingPair, WakeUpFiles)>,
    ) {
        let LinkId { peer, lane } = self.id;
        let mut reader = FrameReader::new(reader, self.id.get_buffer_bytes().1);
        let identity = &self.shared.credentials.identity;
        let mut exclusion = pin!(identity.wait_until_foreign(peer.get_node()));
        let mut revocation = pin!(self.shared.credentials.wait_until_revoked(&certificate));
        let is_restricted = peer.get_node().role == Role::Tool && !is_operator;
        let mut ring_closure = OptionFuture::default();
        if let Some((rings, wake_up_files)) = rings {
            let Ok(wake_ups) = wake_up_files.activate() else { return };
            let (sender, receiver) = oneshot::channel();
            ring_closure = Some(receiver).into();
            _ = self
                .inputs
                .send(Input::Rings(peer, RingStream::new(rings, wake_ups, sender)))
                .await;
        }
        loop {
            let result = tokio::select! {
                biased;
                () = &mut exclusion => return,
                () = &mut revocation => return,
                Some(_) = &mut ring_closure => return,
                result = reader.read_frames() => result,
            };
            let input = match result {
                Ok(_) if self.is_partitioned() => continue,
                Ok(frames) if lane == Lane::Bulk || is_restricted => {
                    let decode = |body| decode_message(peer.get_node(), body);
                    let messages = split_frames(&frames).filter_map(decode);
                    let is_allowed =
                        |it: &_| !is_restricted || self.authorize_request(&certificate, it);
                    Input::Messages(peer.get_node(), messages.filter(is_allowed).collect())
                }
                Ok(frames) => Input::Frames(peer, frames),
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    return tracing::warn!("closing the {lane:?} link to {peer}: {error}");
                }
                Err(error) => return self.record_stall(&error),
            };
            _ = self.inputs.send(input).await;
        }
    }

    /// Returns whether a tool with a machine's `certificate` may send `message`, and answers a
    /// request that it may not.
    fn authorize_request(&self, certificate: &CertificateInfo, message: &Message) -> bool {
        let is_allowed = access::may_request(
            certificate,
            message,
            self.shared.id,
            &self.shared.topology.borrow(),
        );
        if let (false, &Message::AdminRequest { request_id, .. }) = (is_allowed, message) {
            let reply = AdminReply::Failed(format!(
                "the request needs an operator's certificate, and this is that of {}",
                certificate.holder
            ));
            self.outbox.push_frame(&Message::AdminReply { request_id, reply });
        }
        is_allowed
    }

    /// Starts an `attempt` at once `probe_count` times, and after that whenever data is queued.
    async fn dial(&self, mut probe_count: usize, attempt: &mut Option<Task>) -> Infallible {
        let mut attempt_count = 0;
        loop {
            if probe_count == 0 {
                self.outbox.wait_for_data().await;
            }
            probe_count = probe_count.saturating_sub(1);
            let timeout_ms = CONNECT_TIMEOUTS_MS[attempt_count % CONNECT_TIMEOUTS_MS.len()];
            attempt_count += 1;
            let future = self.clone().try_dial(Duration::from_millis(timeout_ms), probe_count > 0);
            attempt.insert(Task::spawn(get_io_runtime(), future)).join().await;
        }
    }

    /// Sends a new stream to the link. After a failure it drops the queued data, which would be
    /// stale, and waits until the next attempt is due.
    async fn try_dial(self, connect_timeout: Duration, is_probing: bool) {
        let peer = self.id.peer;
        let error = match self.shared.find_address(peer.get_node()) {
            Some(address) => match self.connect(address, connect_timeout).await {
                Ok(stream) => {
                    _ = self.streams.send(stream).await;
                    // If the attempt ended, `dial` could start another before the link takes this
                    // stream. With three streams, one end may close the one that the other writes.
                    return pending().await;
                }
                Err(error) => error,
            },
            None => {
                _ = self.inputs.send(Input::Closed(self.id)).await;
                io::ErrorKind::AddrNotAvailable.into()
            }
        };
        self.outbox.take_batch(Vec::new());
        if let Some(peer) = error.get_ref().and_then(|error| error.downcast_ref()) {
            if !self.is_partitioned() {
                _ = self.inputs.send(Input::ForeignPeer(*peer)).await;
            }
            return sleep(FOREIGN_PEER_DELAY).await;
        }
        let delay = match error.kind() {
            io::ErrorKind::ConnectionRefused => {
                if !self.is_partitioned() {
                    _ = self.inputs.send(Input::Refusal(peer)).await;
                }
                REDIAL_DELAY
            }
            io::ErrorKind::InvalidData => {
                tracing::error!("cannot connect to {peer}: {error}");
                if let Ok(rejection) = error.downcast() {
                    _ = self.inputs.send(Input::Rejection(peer.get_node(), rejection)).await;
                }
                REJECTION_DELAY
            }
            _ if is_probing => return,
            _ => REDIAL_DELAY,
        };
        sleep(delay).await;
    }

    async fn connect(&self, address: (String, u16), limit: Duration) -> io::Result<Stream> {
        let is_same_host =
            self.shared.find_address(self.shared.id).is_some_and(|own| own.0 == address.0);
        let stream = if (matches!(self.id.peer, Endpoint::Router(_)) || is_same_host)
            && let Some(socket) = local::connect_socket(&address).await
        {
            connect_local_link(socket, &self.shared.credentials, self.endpoint, self.id).await?
        } else {
            let socket = SYSTEM_DIALER.connect_socket(address, limit).await?;
            let handshake = connect_link(socket, &self.shared.credentials, self.endpoint, self.id);
            handshake.await.inspect_err(|error| self.record_stall(error))?
        };
        stream.check_claim(self.id.peer, &self.shared.topology.borrow())
    }

    /// Tells the dialer if `error`, which has ended an open connection, is a timeout.
    fn record_stall(&self, error: &io::Error) {
        if error.kind() == io::ErrorKind::TimedOut
            && let Some((host, _)) = self.shared.find_address(self.id.peer.get_node())
        {
            SYSTEM_DIALER.record_stall(host);
        }
    }

    fn is_partitioned(&self) -> bool {
        self.shared.is_partitioned_from(self.id.peer.get_node())
    }
}

/// Returns `writer`, and an empty buffer for reuse.
async fn write_batch(
    mut writer: WriteHalf<ActiveStream>,
    batch: Batch,
) -> io::Result<(WriteHalf<ActiveStream>, Vec<u8>)> {
    let Batch { frames: mut buffer, messages, .. } = batch;
    for message in messages {
        append_frame(&mut buffer, |body| codec::encode_into(&message, body));
        if buffer.len() >= MAX_RETAINED_BUFFER_BYTES {
            writer.write_all(&buffer).await?;
            buffer.clear();
        }
    }
    writer.write_all(&buffer).await?;
    writer.flush().await?;
    buffer.clear();
    buffer.shrink_to(MAX_RETAINED_BUFFER_BYTES);
    Ok((writer, buffer))
}
