//! What a node accepts from the holder of a machine's certificate.

use std::time::Duration;

use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use worldcut_core::ids::{NodeId, Role};
use worldcut_core::protocol::admin::AdminRequest;
use worldcut_core::protocol::trust::{CertificateRole, Trust};
use worldcut_core::protocol::{Lane, Message};
use worldcut_core::settings::{Settings, TransportMode};

use super::harness::{TIMEOUT, TestCluster, TestNode, create_batch, get_sequence};
use crate::runtime::credentials::authority::Authority;
use crate::runtime::transport::access::may_be_routed;
use crate::runtime::transport::connection::{ActiveStream, connect_link};
use crate::runtime::transport::frame::append_frame;
use crate::runtime::transport::link::{Endpoint, LinkId};
use crate::runtime::{Credentials, block_on};

/// A running `server-0`, and the credentials of `machine-1`, which may not run a manager.
struct Fixture {
    cluster: TestCluster,
    node: TestNode,
    machine: Credentials,
    _directories: [TempDir; 2],
}

impl Fixture {
    fn new() -> anyhow::Result<Self> {
        let directories = [TempDir::new()?, TempDir::new()?];
        let [source, target] = directories.each_ref().map(TempDir::path);
        let mut cluster = TestCluster::new(2, TransportMode::Direct);
        cluster.credentials = Credentials::generate(source)?;
        std::fs::copy(source.join("ca.pem"), target.join("ca.pem"))?;
        let (holder, lifetime) = (("machine-1", CertificateRole::Machine), Duration::from_hours(1));
        Authority::load(source)?.unwrap().issue_certificate(
            target,
            holder,
            lifetime,
            &Trust::default(),
        )?;
        let [node] = cluster.start_nodes(Role::Server);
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
    let fixture = Fixture::new().unwrap();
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
    let fixture = Fixture::new().unwrap();
    let mut frames = Vec::new();
    let others = [Message::Directive(Default::default()), create_batch(5, false)];
    for message in list_privileged_messages().iter().chain(&others) {
        append_frame(&mut frames, |body| worldcut_core::codec::encode_into(message, body));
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

#[test]
fn routers_deliver_no_privileged_message_and_directives_only_if_they_carry_control() {
    let (mut settings, directive) = (Settings::default(), Message::Directive(Default::default()));
    assert!(list_privileged_messages().iter().all(|message| !may_be_routed(message, &settings)));
    assert!(may_be_routed(&directive, &settings));
    settings.transport.relay_control = Some(false);
    assert!(!may_be_routed(&directive, &settings));
}
