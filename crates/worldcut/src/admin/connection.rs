//! Shares one [`ToolClient`] among concurrent requests.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use tokio::sync::{mpsc, watch};
use tokio_util::task::AbortOnDropHandle;
use worldcut_protocol::ids::{Generation, NodeId, Role};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::AdminReply;
use worldcut_protocol::protocol::session::EventKind;
use worldcut_protocol::protocol::storage::FetchReply;
use worldcut_protocol::protocol::transfers::TransferReply;
use worldcut_protocol::topology::Topology;

use crate::runtime::{CertificateRejection, Credentials, Delivery, ToolClient};

/// A full queue drops messages, as the network may.
const QUEUE_CAPACITY: usize = 4096;

pub(super) enum Incoming {
    Admin(NodeId, AdminReply),
    Fetched(NodeId, FetchReply),
    Transfers(NodeId, Box<TransferReply>),
    /// A server's answer to a command, in a generation.
    Event(Generation, EventKind),
    /// The node is not running. Every mailbox is told.
    Refusal(NodeId),
}

type Mailboxes = Arc<Mutex<BTreeMap<u64, mpsc::Sender<Incoming>>>>;
/// The managers with which the last handshake has failed because of a certificate.
type Rejections = Arc<Mutex<BTreeMap<NodeId, CertificateRejection>>>;

pub(super) struct Connection {
    outgoing: mpsc::Sender<(NodeId, Message)>,
    topology: watch::Sender<Arc<Topology>>,
    mailboxes: Mailboxes,
    rejections: Rejections,
    _dispatcher: AbortOnDropHandle<()>,
}

/// Receives the replies that carry `id` as their request id, fetch id or connection counter.
pub(super) struct Mailbox {
    pub id: u64,
    receiver: mpsc::Receiver<Incoming>,
    mailboxes: Mailboxes,
}

impl Connection {
    pub(super) fn open(topology: Arc<Topology>, credentials: &Credentials) -> Self {
        let client = ToolClient::new(topology.clone(), credentials);
        let (outgoing, receiver) = mpsc::channel(QUEUE_CAPACITY);
        let topology = watch::Sender::new(topology);
        let (mailboxes, rejections) = (Mailboxes::default(), Rejections::default());
        let dispatcher = dispatch_messages(
            client,
            receiver,
            topology.subscribe(),
            mailboxes.clone(),
            rejections.clone(),
        );
        let _dispatcher = AbortOnDropHandle::new(tokio::spawn(dispatcher));
        Self { outgoing, topology, mailboxes, rejections, _dispatcher }
    }

    pub(super) fn send(&self, to: NodeId, message: Message) {
        let _ = self.outgoing.try_send((to, message));
    }

    /// The id is random, because managers recognize a repeated request by it.
    pub(super) fn open_mailbox(&self) -> Mailbox {
        let (id, (sender, receiver)) = (rand::random(), mpsc::channel(QUEUE_CAPACITY));
        self.mailboxes.lock().unwrap().insert(id, sender);
        Mailbox { id, receiver, mailboxes: self.mailboxes.clone() }
    }

    /// Returns the rejection by one of the managers, preferably one that is this directory's fault.
    pub(super) fn find_rejection(&self) -> Option<CertificateRejection> {
        let rejections = self.rejections.lock().unwrap();
        let (manager, rejection) =
            rejections.iter().max_by_key(|(_, it)| it.is_directory_outdated)?;
        let reason = format!("cannot connect to {manager}: {rejection}");
        Some(CertificateRejection { reason, ..*rejection })
    }

    pub(super) fn get_topology(&self) -> Arc<Topology> {
        self.topology.borrow().clone()
    }

    pub(super) fn set_topology(&self, topology: Arc<Topology>) {
        if topology != self.get_topology() {
            self.topology.send_replace(topology);
        }
    }
}

async fn dispatch_messages(
    mut client: ToolClient,
    mut outgoing: mpsc::Receiver<(NodeId, Message)>,
    mut topology: watch::Receiver<Arc<Topology>>,
    mailboxes: Mailboxes,
    rejections: Rejections,
) {
    loop {
        tokio::select! {
            biased;
            Ok(()) = topology.changed() => client.set_topology(topology.borrow().clone()),
            Some((to, message)) = outgoing.recv() => client.send(to, message),
            delivery = client.receive() => {
                update_rejections(&delivery, &rejections);
                route_delivery(delivery, &mailboxes);
            }
        }
    }
}

fn update_rejections(delivery: &Delivery, rejections: &Rejections) {
    let mut rejections = rejections.lock().unwrap();
    match delivery {
        Delivery::Rejection(node, rejection) if node.role == Role::Manager => {
            rejections.insert(*node, rejection.clone());
        }
        Delivery::Message { from: node, .. } | Delivery::Refusal(node) => {
            rejections.remove(node);
        }
        Delivery::Rejection(..) | Delivery::ForeignPeer(_) => {}
    }
}

fn route_delivery(delivery: Delivery, mailboxes: &Mailboxes) {
    let mailboxes = mailboxes.lock().unwrap();
    let (id, incoming) = match delivery {
        Delivery::Message { from, message: Message::AdminReply { request_id, reply } } => {
            (request_id, Incoming::Admin(from, reply))
        }
        Delivery::Message { from, message: Message::Fetched(reply) } => {
            (reply.fetch_id, Incoming::Fetched(from, reply))
        }
        Delivery::Message { from, message: Message::TransferReply(reply) } => {
            (reply.reader_id, Incoming::Transfers(from, reply))
        }
        Delivery::Message { message: Message::SessionEvents(batch), .. } => {
            for event in batch.events {
                if let Some(mailbox) = mailboxes.get(&event.connection.counter) {
                    let _ = mailbox.try_send(Incoming::Event(batch.generation, event.kind));
                }
            }
            return;
        }
        Delivery::Message { .. } | Delivery::ForeignPeer(_) | Delivery::Rejection(..) => return,
        Delivery::Refusal(node) => {
            for mailbox in mailboxes.values() {
                let _ = mailbox.try_send(Incoming::Refusal(node));
            }
            return;
        }
    };
    if let Some(mailbox) = mailboxes.get(&id) {
        let _ = mailbox.try_send(incoming);
    }
}

impl Mailbox {
    pub(super) async fn receive(&mut self) -> Incoming {
        self.receiver.recv().await.expect("the sender is removed only with the mailbox")
    }
}

impl Drop for Mailbox {
    fn drop(&mut self) {
        self.mailboxes.lock().unwrap().remove(&self.id);
    }
}
