use std::io::ErrorKind;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::lineage::WorldId;
use worldcut_protocol::node::JobClass;
use worldcut_protocol::protocol::storage::Written;
use worldcut_protocol::protocol::{Lane, Message, PROTOCOL_VERSION};
use worldcut_protocol::settings::TransportMode;

use super::harness::*;
use crate::runtime::credentials::MEMBER_NAME;
use crate::runtime::transport::Transport;
use crate::runtime::transport::connection::{ActiveStream, connect_link};
use crate::runtime::transport::frame::append_frame;
use crate::runtime::transport::link::{Endpoint, LinkId};
use crate::runtime::{Credentials, Delivery, FaultHooks, Faults, SlowNet, ToolClient, block_on};

const TOOL: NodeId = NodeId::new(Role::Tool, 7);

fn start_pair() -> (TestCluster, [TestNode; 2]) {
    let cluster = TestCluster::new(2, TransportMode::Direct);
    let nodes = cluster.start_nodes(Role::Server);
    (cluster, nodes)
}

async fn connect_as_tool(
    address: (String, u16),
    credentials: &Credentials,
    peer: NodeId,
) -> std::io::Result<ActiveStream> {
    let link = LinkId { peer: Endpoint::Node(peer), lane: Lane::Control };
    connect_link(TcpStream::connect(address).await?, credentials, Endpoint::Node(TOOL), link)
        .await?
        .activate(1)
}

#[test]
fn nodes_that_dial_each_other_at_once_lose_nothing() {
    let [a, b] = TestCluster::new(2, TransportMode::Direct).start_nodes(Role::Store);
    let create_ack = |write_id| Written { generation: 1, write_id, incomplete: Vec::new() };
    for sequence in 0..500 {
        for (from, to) in [(&a, &b), (&b, &a)] {
            from.send(to.id, create_batch(sequence, false));
            from.send(to.id, Message::Written(create_ack(500 + sequence)));
        }
    }
    for node in [&a, &b] {
        let get_number = |_| match node.receive_message().1 {
            Message::Written(written) => written.write_id,
            message => get_sequence(&message).unwrap(),
        };
        let mut numbers: Vec<_> = (0..1000).map(get_number).collect();
        numbers.sort_unstable();
        assert!(numbers.into_iter().eq(0..1000));
    }
}

#[tokio::test]
async fn nodes_that_dial_each_other_at_once_exchange_batches_that_exceed_the_socket_buffers() {
    let TestCluster { topology, credentials, settings } =
        TestCluster::new(2, TransportMode::Direct);
    let hooks = FaultHooks::new(Faults::default());
    let ids = [0, 1].map(|index| NodeId::new(Role::Server, index));
    let mut transports =
        ids.map(|id| Transport::new(id, topology.clone(), &settings, &credentials, &hooks));
    for transport in &mut transports {
        transport.listen(None).await.unwrap();
    }
    for (transport, peer) in transports.iter_mut().zip(ids.into_iter().rev()) {
        let mut sends = Vec::from_iter((0..8).map(|sequence| (peer, create_large_batch(sequence))));
        transport.send_messages(Instant::now().into(), &mut sends);
    }
    // Each link starts to write on the stream that it has dialed before it gets the accepted one.
    join_all(transports.iter_mut().map(Transport::wait_for_input)).await;
    tokio::time::sleep(Duration::from_millis(200)).await;
    let receive_batches = async |transport: &mut Transport| {
        let mut sequences = Vec::new();
        loop {
            transport.receive_all(Instant::now().into(), |delivery| {
                if let Delivery::Message { message, .. } = delivery {
                    sequences.extend(get_sequence(&message));
                }
            });
            if sequences.len() >= 8 {
                return sequences;
            }
            transport.wait_for_input().await;
        }
    };
    let received = join_all(transports.iter_mut().map(receive_batches));
    for sequences in tokio::time::timeout(TIMEOUT, received).await.expect("the writes deadlock") {
        assert_eq!(sequences, Vec::from_iter(0..8));
    }
}

#[test]
fn a_message_larger_than_its_queue_arrives_intact() {
    let [a, b] = TestCluster::new(2, TransportMode::Direct).start_nodes(Role::Manager);
    let expected: Bytes = (0..20_000_000_u32).map(|index| (index % 251) as u8).collect();
    a.send(b.id, Message::Consensus(expected.clone()));
    assert!(matches!(b.receive_message().1, Message::Consensus(bytes) if bytes == expected));
}

#[test]
fn no_batch_overtakes_a_large_one() {
    let (_cluster, [a, b]) = start_pair();
    for sequence in [0, 2, 4] {
        a.send(b.id, create_large_batch(sequence));
        a.send(b.id, create_batch(sequence + 1, false));
    }
    assert!((0..6).filter_map(|_| get_sequence(&b.receive_message().1)).eq(0..6));
}

#[test]
fn each_job_class_returns_its_event_and_a_node_can_send_to_itself() {
    let (_cluster, [node, _]) = start_pair();
    for (sequence, class) in (0..).zip([JobClass::Inline, JobClass::Urgent, JobClass::Background]) {
        let (id, message) = (node.id, create_batch(sequence, false));
        let result = Command(Box::new(move |effects| effects.send(id, message)));
        node.run_command(move |effects| effects.spawn(class, || result));
        let (from, message) = node.receive_message();
        assert_eq!((from, get_sequence(&message)), (id, Some(sequence)));
    }
}

#[test]
fn a_stopped_peer_is_reported_without_traffic_and_reached_after_its_restart() {
    let (cluster, [a, b]) = start_pair();
    a.assert_connected(&b);
    let id = b.id;
    drop(b);
    while !matches!(a.deliveries.recv_timeout(TIMEOUT).unwrap(), Delivery::Refusal(peer) if peer == id)
    {
    }
    a.assert_connected(&cluster.start_node(id));
}

#[test]
fn a_server_dials_a_stopped_manager_only_to_send_a_message() {
    let cluster = TestCluster::new(3, TransportMode::Direct);
    let ([stopped, manager], [server]) =
        (cluster.start_nodes(Role::Manager), cluster.start_nodes(Role::Server));
    server.assert_connected(&stopped);
    manager.assert_connected(&stopped);
    let id = stopped.id;
    drop(stopped);
    let has_refusal = |node: &TestNode, timeout| {
        std::iter::from_fn(|| node.deliveries.recv_timeout(timeout).ok())
            .any(|delivery| matches!(delivery, Delivery::Refusal(peer) if peer == id))
    };
    assert!(has_refusal(&manager, TIMEOUT));
    assert!(!has_refusal(&server, Duration::from_millis(300)));
    server.assert_connected(&cluster.start_node(id));
}

#[test]
fn a_partition_hides_messages_and_refusals_until_it_heals() {
    let (cluster, [a, b]) = start_pair();
    a.assert_connected(&b);
    a.set_partition(&[b.id]);
    assert!(!a.try_reach(&b, false, Duration::from_millis(100)));
    assert!(!b.try_reach(&a, false, Duration::from_millis(100)));
    let id = b.id;
    drop(b);
    assert!(a.deliveries.recv_timeout(Duration::from_millis(200)).is_err());
    a.set_partition(&[]);
    a.assert_connected(&cluster.start_node(id));
}

#[test]
fn a_link_closes_when_one_end_adopts_another_world_and_does_not_reopen() {
    let (mut cluster, [a, b]) = start_pair();
    cluster.credentials.identity.adopt_world(Some(WorldId(1)));
    let id = b.id;
    drop(b);
    cluster.credentials.identity = Default::default();
    let b = cluster.start_node(id);
    a.assert_connected(&b);
    cluster.credentials.identity.adopt_world(Some(WorldId(2)));
    assert!(!a.try_reach(&b, false, Duration::from_millis(400)));
    assert!(!b.try_reach(&a, false, Duration::from_millis(400)));
}

#[test]
fn slow_net_delays_and_drops_what_a_node_sends() {
    let (_cluster, [a, b]) = start_pair();
    let set_slow_net = |delay_ms, loss_fraction| {
        let slow_net = Some(SlowNet { delay_ms, loss_fraction, ..SlowNet::default() });
        a.hooks.set_faults(Faults { slow_net, ..Faults::default() });
    };
    set_slow_net(150.0, 0.0);
    let start = Instant::now();
    a.send(b.id, create_batch(1, false));
    b.receive_message();
    assert!(start.elapsed() >= Duration::from_millis(150));
    set_slow_net(0.0, 1.0);
    assert!(!a.try_reach(&b, false, Duration::from_millis(100)));
    assert!(b.try_reach(&a, false, TIMEOUT));
}

#[test]
fn a_tool_gets_replies_on_its_own_connection_and_can_stop_a_node() {
    let (cluster, [node, _]) = start_pair();
    let (id, topology) = (node.id, cluster.topology.clone());
    let tool = std::thread::spawn(move || {
        block_on(async {
            let mut tool = ToolClient::new(topology, &cluster.credentials);
            tool.send(id, create_batch(1, false));
            let reply = tool.receive().await;
            tool.send(id, Message::Stop);
            (reply, tool.receive().await)
        })
    });
    let (from, message) = node.receive_message();
    node.send(from, message);
    let (reply, after_stop) = tool.join().unwrap();
    assert!(
        matches!(reply, Delivery::Message { message, .. } if get_sequence(&message) == Some(1))
    );
    assert!(matches!(after_stop, Delivery::Refusal(peer) if peer == id));
    node.thread.join().unwrap();
}

#[test]
fn a_peer_of_another_cluster_or_name_is_rejected() {
    let (cluster, [a, b]) = start_pair();
    for (credentials, peer, expected) in [
        (generate_credentials(), a.id, "not a member of this cluster"),
        (cluster.credentials.clone(), b.id, "server-0 listens at the address of server-1"),
    ] {
        let connect = connect_as_tool(cluster.get_address(a.id), &credentials, peer);
        let error = block_on(connect).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn a_listener_requires_a_certificate_of_its_cluster() {
    let (cluster, [node, _]) = start_pair();
    // The dialer accepts the listener's certificate, but has one of another authority.
    let directory = tempfile::tempdir().unwrap();
    let credentials = Credentials::generate(directory.path()).unwrap();
    credentials.merge_trust(&cluster.credentials.get_trust());
    credentials.reload().unwrap();
    assert!(
        block_on(connect_as_tool(cluster.get_address(node.id), &credentials, node.id)).is_err()
    );
}

#[test]
fn a_peer_of_another_version_is_rejected() {
    let cluster = TestCluster::new(1, TransportMode::Direct);
    let id = NodeId::new(Role::Server, 0);
    let error = block_on(async {
        let listener = tokio::net::TcpListener::bind(cluster.get_address(id)).await.unwrap();
        let acceptor =
            tokio_rustls::TlsAcceptor::from(cluster.credentials.get_state().server.clone());
        tokio::spawn(async move {
            let mut stream = acceptor.accept(listener.accept().await?.0).await?;
            assert_eq!(stream.get_ref().1.server_name(), Some(MEMBER_NAME));
            stream.write_u32(PROTOCOL_VERSION + 1).await?;
            stream.flush().await?;
            stream.read_to_end(&mut Vec::new()).await
        });
        connect_as_tool(cluster.get_address(id), &cluster.credentials, id).await.unwrap_err()
    });
    assert_eq!(error.kind(), ErrorKind::InvalidData);
    assert!(error.to_string().contains(&format!("protocol version {}", PROTOCOL_VERSION + 1)));
}

#[test]
fn a_malformed_frame_is_skipped_and_an_oversized_one_closes_only_its_connection() {
    let (cluster, [a, b]) = start_pair();
    let mut frames = Vec::new();
    append_frame(&mut frames, |body| body.extend([0xff; 9]));
    append_frame(&mut frames, |body| {
        worldcut_protocol::codec::encode_into(&create_batch(5, false), body)
    });
    block_on(async {
        let connect = connect_as_tool(cluster.get_address(a.id), &cluster.credentials, a.id);
        let mut stream = connect.await.unwrap();
        stream.write_all(&frames).await.unwrap();
        stream.flush().await.unwrap();
        assert_eq!(get_sequence(&a.receive_message().1), Some(5));
        stream.write_u32_le(u32::MAX).await.unwrap();
        stream.flush().await.unwrap();
        assert!(tokio::time::timeout(TIMEOUT, stream.read_u8()).await.unwrap().is_err());
    });
    a.assert_connected(&b);
}
