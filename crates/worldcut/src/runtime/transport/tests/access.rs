//! What a node accepts from the holder of a machine's certificate.

use std::mem::discriminant;
use std::time::Duration;

use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::admin::AdminRequest;
use worldcut_protocol::protocol::control::{Directive, StoreReport};
use worldcut_protocol::protocol::trust::{CertificateRole, KeyShare, Trust};
use worldcut_protocol::protocol::{Lane, Message};
use worldcut_protocol::router::Port;
use worldcut_protocol::settings::TransportMode;

use super::harness::{TIMEOUT, TestCluster, TestNode, create_batch, get_sequence};
use crate::runtime::credentials::authority::Authority;
use crate::runtime::transport::connection::{ActiveStream, connect_link};
use crate::runtime::transport::create_authenticator;
use crate::runtime::transport::frame::append_frame;
use crate::runtime::transport::link::{Endpoint, LinkId};
use crate::runtime::{Credentials, block_on};

/// A running node of `machine-0`, and the credentials of `machine-1`, which may not run a manager.
struct Fixture {
    cluster: TestCluster,
    node: TestNode,
    machine: Credentials,
    _directories: [TempDir; 2],
}

impl Fixture {
    fn new(role: Role, mode: TransportMode) -> anyhow::Result<Self> {
        let directories = [TempDir::new()?, TempDir::new()?];
        let [source, target] = directories.each_ref().map(TempDir::path);
        let mut cluster = TestCluster::new(2, mode);
        cluster.credentials = Credentials::generate(source)?;
        std::fs::copy(source.join("ca.pem"), target.join("ca.pem"))?;
        let (holder, lifetime) = (("machine-1", CertificateRole::Machine), Duration::from_hours(1));
        Authority::load(source)?.unwrap().issue_certificate(
            target,
            holder,
            lifetime,
            &Trust::default(),
        )?;
        let [node] = cluster.start_nodes(role);
        Ok(Self { cluster, node, machine: Credentials::load(target)?, _directories: directories })
    }

    async fn connect_as(&self, from: Endpoint) -> ActiveStream {
        let socket = TcpStream::connect(self.cluster.get_address(self.node.id)).await.unwrap();
        let link = LinkId { peer: Endpoint::Node(self.node.id), lane: Lane::Control };
        connect_link(socket, &self.machine, from, link).await.unwrap().activate(1).unwrap()
    }
}

async fn assert_closed(mut stream: ActiveStream) {
    assert!(tokio::time::timeout(TIMEOUT, stream.read_u8()).await.unwrap().is_err());
}

fn list_privileged_messages() -> [Message; 4] {
    [
        Message::Stop,
        Message::AdminRequest { request_id: 1, request: AdminRequest::DeleteSnapshot { id: 1 } },
        Message::Consensus(Default::default()),
        Message::Trust { request_id: None, trust: Box::default() },
    ]
}

#[test]
fn a_machine_cannot_connect_as_a_manager_or_as_another_machine() {
    let fixture = Fixture::new(Role::Server, TransportMode::Direct).unwrap();
    for from in [
        Endpoint::Node(NodeId::new(Role::Manager, 1)),
        Endpoint::Node(NodeId::new(Role::Manager, 99)),
        Endpoint::Node(NodeId::new(Role::Store, 0)),
        Endpoint::Router(NodeId::new(Role::Tool, 1)),
    ] {
        block_on(async { assert_closed(fixture.connect_as(from).await).await });
    }
}

#[test]
fn a_gateway_sends_no_privileged_message_and_a_revocation_closes_its_connection() {
    let fixture = Fixture::new(Role::Server, TransportMode::Direct).unwrap();
    let mut frames = Vec::new();
    let others = [
        Message::Directive(Default::default()),
        Message::ServerStatus(Box::default()),
        Message::StoreStatus(Box::default()),
        create_batch(5, false),
    ];
    for message in list_privileged_messages().iter().chain(&others) {
        append_frame(&mut frames, |body| worldcut_protocol::codec::encode_into(message, body));
    }
    block_on(async {
        let mut stream = fixture.connect_as(Endpoint::Node(NodeId::new(Role::Gateway, 1))).await;
        stream.write_all(&frames).await.unwrap();
        stream.flush().await.unwrap();
        assert_eq!(get_sequence(&fixture.node.receive_message().1), Some(5));
        let revoked_serials = [("machine-1".to_owned(), u64::MAX)].into();
        fixture.cluster.credentials.merge_trust(&Trust { revoked_serials, ..Trust::default() });
        assert_closed(stream).await;
    });
}

/// Returns the frames with which a port of `from` routes `sends`, under keys that no receiver has.
fn build_routed_frames(
    cluster: &TestCluster,
    from: NodeId,
    mut sends: Vec<(NodeId, Message)>,
) -> Vec<u8> {
    let (topology, settings) = (&cluster.topology, &cluster.settings);
    let mut port = Port::new(from, 1, topology, settings, create_authenticator()).unwrap();
    let share = Message::KeyShare(KeyShare { bytes: [0; 32], needs_reply: false });
    sends.iter().for_each(|(to, _)| port.observe_direct_message(Time::ZERO, *to, &share));
    port.route_messages(Time::ZERO, &mut sends);
    let mut frames = Vec::new();
    port.poll(Time::ZERO, false, |_, packet| frames.append(packet));
    frames
}

#[test]
fn a_router_cannot_send_in_the_name_of_the_leader_or_of_a_node_that_reports_to_it() {
    let [manager, server, store, gateway] =
        [Role::Manager, Role::Server, Role::Store, Role::Gateway].map(|role| NodeId::new(role, 0));
    let report = StoreReport { placement: Default::default(), synced: vec![(9, 0)] };
    let directive = Message::Directive(Directive { complete: 9, ..Directive::default() });
    for (from, to, message) in [
        (manager, store, directive.clone()),
        (manager, gateway, directive),
        (store, manager, Message::StoreReport(report)),
        (server, manager, Message::ServerStatus(Box::default())),
    ] {
        let fixture = Fixture::new(to.role, TransportMode::Relay).unwrap();
        // This gives the receiver the keys of the real sender.
        let sender = fixture.cluster.start_node(from);
        sender.send(to, message.clone());
        assert_eq!(discriminant(&fixture.node.receive_message().1), discriminant(&message));

        // Two copies make a multicast. The batch shows that the router's frames have been read.
        let packets = [
            vec![(to, message.clone())],
            vec![(to, message); 2],
            vec![(to, create_batch(5, false))],
        ];
        let frames = packets.map(|sends| build_routed_frames(&fixture.cluster, from, sends));
        block_on(async {
            let mut stream =
                fixture.connect_as(Endpoint::Router(NodeId::new(Role::Gateway, 1))).await;
            stream.write_all(&frames.concat()).await.unwrap();
            stream.flush().await.unwrap();
            assert_eq!(
                get_sequence(&fixture.node.receive_message().1),
                Some(5),
                "from {from} to {to}"
            );
        });
    }
}
