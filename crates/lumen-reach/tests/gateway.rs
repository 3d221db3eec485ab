//! Bad input and bad clients, against the gateway of a real cluster.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream};
use worldcut::cluster::{Cluster, Config, Signal};
use worldcut::token::TokenKey;
use worldcut_protocol::ids::{NodeId, ObjectId, Role, ShardId};
use worldcut_protocol::protocol::bans::Sanction;
use worldcut_protocol::protocol::session::Principal;

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_worldcut");
const TIMEOUT: Duration = Duration::from_secs(60);
const WORKLOAD: &str = r#"
name = "gateway"
seed = 1
warmup_s = 0
duration_s = 1
cluster = { machines = 1, servers = 2 }
load = { view_updates_per_s = 10 }

[world]
objects = 320
kind_mix = { character = 1.0 }
payload_mean_bytes = 100
payload_sigma = 1.0
payload_max_bytes = 4_096
payload_compression_ratio = 2.0
items_per_object = 200
"#;

struct World {
    cluster: Cluster,
    _directory: TempDir,
}

impl World {
    async fn start() -> Self {
        Self::start_executable(Path::new(EXECUTABLE)).await
    }

    async fn start_executable(executable: &Path) -> Self {
        Self::start_workload(executable, WORKLOAD).await
    }

    async fn start_with_setting(setting: &str) -> Self {
        Self::start_workload(Path::new(EXECUTABLE), &format!("{setting}\n{WORKLOAD}")).await
    }

    async fn start_workload(executable: &Path, workload: &str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let cluster = Cluster::create(directory.path(), &Config::parse(workload).unwrap()).unwrap();
        let cluster = cluster.with_executable(executable);
        cluster.tie_nodes_to_process().unwrap();
        cluster.start_all().unwrap();
        cluster
            .get_startup()
            .wait_until_running(&cluster.connect_admin().await.unwrap())
            .await
            .unwrap();
        Self { cluster, _directory: directory }
    }

    fn build_hello(&self, actor: ObjectId) -> Value {
        let token = self.cluster.issue_token(actor, Principal::Player).unwrap();
        json!({"type": "hello", "token": token, "session": "s", "ack_seq": 0})
    }

    async fn open_socket(&self) -> Socket {
        let url = &self.cluster.list_gateway_urls()[0];
        Socket { stream: tokio_tungstenite::connect_async(url).await.unwrap().0, next_seq: 1 }
    }

    /// Connects to the public port of the first node with `role`.
    async fn open_tcp_stream(&self, role: Role) -> TcpStream {
        let port = self.cluster.get_topology().nodes[&NodeId::new(role, 0)].public_port.unwrap();
        TcpStream::connect(("127.0.0.1", port)).await.unwrap()
    }

    /// Sends `request_line`, and returns the status code of the response.
    async fn get_status_code(&self, role: Role, request_line: &str) -> String {
        let mut stream = self.open_tcp_stream(role).await;
        let request = format!("{request_line}\r\nHost: localhost\r\nConnection: close\r\n\r\n");
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut response = String::new();
        tokio::time::timeout(TIMEOUT, stream.read_to_string(&mut response)).await.unwrap().unwrap();
        response.split(' ').nth(1).expect("the node sends a response").to_owned()
    }

    async fn log_in(&self, actor: ObjectId) -> Socket {
        let mut socket = self.open_socket().await;
        socket.send_frame(self.build_hello(actor)).await;
        socket.next_seq = socket.receive_frame("sync").await["next_seq"].as_u64().unwrap();
        socket
    }
}

impl Drop for World {
    fn drop(&mut self) {
        self.cluster.stop_all().unwrap();
    }
}

struct Socket {
    stream: WebSocketStream<MaybeTlsStream<TcpStream>>,
    next_seq: u64,
}

impl Socket {
    async fn send_frame(&mut self, frame: Value) {
        self.stream.send(frame.to_string().into()).await.unwrap();
    }

    /// Returns `None` once the gateway has closed the connection.
    async fn receive_any_frame(&mut self) -> Option<Value> {
        match tokio::time::timeout(TIMEOUT, self.stream.next()).await.unwrap()?.unwrap() {
            Message::Text(text) => Some(serde_json::from_str(&text).unwrap()),
            Message::Close(_) => None,
            _ => Some(Value::Null),
        }
    }

    /// Skips the frames of other types.
    async fn receive_frame(&mut self, frame_type: &str) -> Value {
        loop {
            let frame = self.receive_any_frame().await.expect("the connection is open");
            if frame["type"] == frame_type {
                return frame;
            }
        }
    }

    async fn expect_error(mut self, code: &str, cause: &str) {
        let error = self.receive_frame("error").await;
        let has_cause = error["message"].as_str().unwrap().contains(cause);
        assert!(error["code"] == code && has_cause, "expected {code} ({cause}), found {error}");
        assert_eq!(self.receive_any_frame().await, None);
    }

    async fn submit_action(&mut self, action: Value) {
        self.send_frame(build_action(self.next_seq, action)).await;
        self.next_seq += 1;
    }

    /// Returns the actor's gold, once the result is durable.
    async fn inspect_gold(&mut self) -> u64 {
        let seq = self.next_seq;
        self.submit_action(json!({"kind": "inspect"})).await;
        let mut result = self.receive_frame("result").await;
        while result["seq"] != seq {
            result = self.receive_frame("result").await;
        }
        while !self.receive_frame("durable").await["seqs"].as_array().unwrap().contains(&seq.into())
        {
        }
        result["value"]["gold"].as_u64().unwrap()
    }
}

fn get_character(index: u32) -> ObjectId {
    ObjectId::from_genesis(ShardId(0), index)
}

fn build_action(seq: u64, action: Value) -> Value {
    json!({"type": "action", "generation": 1, "seq": seq, "ack_seq": 0, "action": action})
}

fn build_payment() -> Value {
    json!({"kind": "pay", "to": get_character(1), "amount": 1})
}

fn set_field(mut object: Value, field: &str, value: impl Into<Value>) -> Value {
    object[field] = value.into();
    object
}

#[tokio::test]
async fn a_bad_first_frame_gets_an_error_that_names_the_cause() {
    let world = World::start().await;
    let (actor, player) = (get_character(0), Principal::Player);
    let foreign_key = TokenKey::generate().unwrap();
    let expired = world.cluster.issue_token_with_lifetime(actor, player, Duration::ZERO).unwrap();
    let alter_hello = |field, value: Value| set_field(world.build_hello(actor), field, value);
    let forged = foreign_key.issue_token(actor, player, TIMEOUT);

    for (frame, code, cause) in [
        (alter_hello("token", forged.into()), "unauthorized", "InvalidSignature"),
        (alter_hello("token", expired.into()), "unauthorized", "expired"),
        (alter_hello("token", json!("")), "unauthorized", "invalid"),
        (world.build_hello(get_character(1_000_000)), "unauthorized", "does not exist"),
        (world.build_hello(ObjectId(u64::MAX)), "unauthorized", "does not exist"),
        (build_action(1, build_payment()), "unauthorized", "hello"),
        (alter_hello("session", "s".repeat(129).into()), "malformed", "session"),
        (alter_hello("resume", json!("1.2.3")), "malformed", "resume"),
        (alter_hello("ack_seq", json!(-1)), "malformed", "-1"),
        (alter_hello("ack_seq", u64::MAX.into()), "session_expired", "unknown"),
        (alter_hello("resume", json!("1.1.999999.1.1")), "overloaded", "resume"),
    ] {
        let mut socket = world.open_socket().await;
        socket.send_frame(frame).await;
        socket.expect_error(code, cause).await;
    }
    assert!(world.log_in(actor).await.inspect_gold().await >= 1_000);
}

#[tokio::test]
async fn a_malformed_frame_closes_the_connection_and_changes_nothing() {
    let world = World::start().await;
    let actor = get_character(0);
    let gold = world.log_in(actor).await.inspect_gold().await;
    let alter_action = |field, value: Value| -> Message {
        set_field(build_action(2, build_payment()), field, value).to_string().into()
    };
    let nested = (0..40).fold(Value::Null, |inner, _| json!([inner]));

    for (message, cause) in [
        ("{".into(), "EOF"),
        ("7".into(), "an object"),
        (r#"{"type":"teleport"}"#.into(), "teleport"),
        (Message::binary(vec![1, 2, 3]), "text"),
        (world.build_hello(get_character(1)).to_string().into(), "only once"),
        (alter_action("seq", json!(3)), "expected generation 1 and seq 2"),
        (alter_action("seq", json!(0)), "seq 0"),
        (alter_action("generation", json!(2)), "generation 2"),
        (alter_action("extra", nested), "nested"),
        (alter_action("extra", "x".repeat(1 << 20).into()), "too long"),
    ] {
        let mut socket = world.log_in(actor).await;
        socket.stream.send(message).await.unwrap();
        socket.expect_error("malformed", cause).await;
    }
    let mut socket = world.log_in(actor).await;
    let invalid_utf8_frame = [0x81, 0x81, 0, 0, 0, 0, 0xff];
    socket.stream.get_mut().write_all(&invalid_utf8_frame).await.unwrap();
    socket.expect_error("malformed", "UTF-8").await;

    assert_eq!(world.log_in(actor).await.inspect_gold().await, gold);
}

#[tokio::test]
async fn a_client_acts_only_as_the_actor_and_principal_of_its_token() {
    let world = World::start().await;
    let (mut socket, mut other) =
        (world.log_in(get_character(0)).await, world.log_in(get_character(2)).await);
    let (gold, other_gold) = (socket.inspect_gold().await, other.inspect_gold().await);

    let payment = build_action(socket.next_seq, build_payment());
    socket.send_frame(set_field(payment, "actor", get_character(2).to_string())).await;
    socket.next_seq += 1;
    assert_eq!(socket.receive_frame("result").await["ok"], true);
    let migration = json!({"kind": "migrate_object", "object": get_character(2), "shard": 1});
    socket.submit_action(migration).await;
    assert_eq!(socket.receive_frame("result").await["error"]["code"], "forbidden");
    assert_eq!((socket.inspect_gold().await, other.inspect_gold().await), (gold - 1, other_gold));
}

#[tokio::test]
async fn a_late_hello_on_an_older_socket_never_replaces_a_newer_one() {
    let world = World::start().await;
    let mut older = world.open_socket().await;
    let mut newer = world.log_in(get_character(0)).await;
    older.send_frame(world.build_hello(get_character(0))).await;
    older.expect_error("replaced", "newer connection").await;
    assert!(newer.inspect_gold().await >= 1_000);

    world.log_in(get_character(0)).await;
    newer.expect_error("replaced", "newer connection").await;
}

#[tokio::test]
async fn a_kicked_client_reads_its_error_behind_output_that_was_unread_for_seconds() {
    let (world, actor) = (World::start().await, get_character(0));
    let mut socket = world.log_in(actor).await;
    for _ in 0..1_000 {
        socket.submit_action(json!({"kind": "inspect"})).await;
    }
    // The results fill the receive buffer meanwhile.
    world.log_in(get_character(2)).await.inspect_gold().await;
    let admin = world.cluster.connect_admin().await.unwrap();
    admin.apply_sanction(actor, Sanction::Kick).await.unwrap();
    // This exceeds the time after which the gateway closes a socket with any other error.
    tokio::time::sleep(Duration::from_secs(3)).await;
    // A closed socket would answer this with a reset, and discard its unsent bytes.
    socket.send_frame(json!({"type": "ping"})).await;
    socket.expect_error("unauthorized", "").await;
}

#[tokio::test]
async fn a_flood_that_is_never_acknowledged_is_overloaded() {
    let world = World::start().await;
    let mut flooder = world.log_in(get_character(0)).await;
    let mut other_player = world.log_in(get_character(2)).await;
    let flood = async {
        for _ in 0..17_000 {
            flooder.submit_action(json!({"kind": "no_such_action"})).await;
        }
        flooder.expect_error("overloaded", "16384 actions").await;
    };
    assert!(tokio::join!(flood, other_player.inspect_gold()).1 >= 1_000);
}

#[tokio::test]
async fn websocket_pings_and_the_close_are_answered_between_whole_frames() {
    let world = World::start().await;
    let mut socket = world.log_in(get_character(0)).await;
    let mut expected = Vec::new();
    for index in 0..100 {
        socket.submit_action(json!({"kind": "inspect"})).await;
        socket.stream.send(Message::Ping(vec![index].into())).await.unwrap();
        expected.push(Message::Pong(vec![index].into()));
    }
    let mut pongs = Vec::new();
    loop {
        let message = tokio::time::timeout(TIMEOUT, socket.stream.next()).await.unwrap();
        match message.expect("the close is answered").unwrap() {
            Message::Text(text) => _ = serde_json::from_str::<Value>(&text).unwrap(),
            Message::Close(_) => return assert_eq!(pongs, expected),
            pong => {
                if Some(&*pongs.push_mut(pong)) == expected.last() {
                    socket.stream.close(None).await.unwrap();
                }
            }
        }
    }
}

#[tokio::test]
async fn a_client_that_stops_reading_is_dropped_while_others_are_served() {
    let world = World::start().await;
    let mut stalled = world.log_in(get_character(0)).await;
    let mut other_player = world.log_in(get_character(2)).await;
    let gold = stalled.inspect_gold().await;
    // Each repeat of the action is answered with its result again: a list of about 200 items.
    let repeat = Message::from(build_action(1, json!({"kind": "inspect"})).to_string());
    let fill_buffers = async { while stalled.stream.send(repeat.clone()).await.is_ok() {} };
    let (filled, _) =
        tokio::join!(tokio::time::timeout(TIMEOUT, fill_buffers), other_player.inspect_gold());
    filled.expect("the gateway closes the connection");

    assert!(other_player.inspect_gold().await >= 1_000);
    assert_eq!(world.log_in(get_character(0)).await.inspect_gold().await, gold);
}

#[tokio::test]
async fn a_reconnect_delivers_more_results_than_a_socket_may_queue() {
    let world = World::start().await;
    let mut socket = world.log_in(get_character(0)).await;
    let mut byte_count = 0;
    // The last batch must stay below the limit of 32 MiB, in which each result counts 1 KiB more.
    while byte_count < 28 << 20 {
        let kind = if socket.next_seq < 2_000 { "loot" } else { "inspect" };
        for _ in 0..10 {
            socket.submit_action(json!({"kind": kind})).await;
        }
        for _ in 0..10 {
            byte_count += socket.receive_frame("result").await.to_string().len();
        }
    }
    drop(socket);

    let mut socket = world.log_in(get_character(0)).await;
    let mut pending_seqs = BTreeSet::from_iter(1..socket.next_seq);
    while !pending_seqs.is_empty() {
        for seq in socket.receive_frame("durable").await["seqs"].as_array().unwrap() {
            assert!(pending_seqs.remove(&seq.as_u64().unwrap()));
        }
    }
    assert!(socket.inspect_gold().await >= 1_000);
}

#[tokio::test]
async fn every_http_request_gets_a_response() {
    let world = World::start().await;
    let mut socket = world.log_in(get_character(0)).await;
    let oversized = format!("GET / HTTP/1.1\r\nCookie: {}", "x".repeat(1 << 20));
    for (request_line, expected) in [
        ("GET /healthz HTTP/1.1", "200"),
        ("HEAD /healthz?probe HTTP/1.0", "200"),
        ("GET / HTTP/1.0", "400"),
        ("POST /favicon.ico HTTP/1.1\r\nContent-Length: 100", "400"),
        ("not HTTP", "400"),
        (&oversized, "431"),
    ] {
        let status_code = world.get_status_code(Role::Gateway, request_line).await;
        assert_eq!(status_code, expected, "{request_line:.40}");
    }
    assert!(socket.inspect_gold().await >= 1_000);

    let poll_readiness = async |expected: &str| {
        while world.get_status_code(Role::Gateway, "GET /readyz HTTP/1.1").await != expected {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, poll_readiness("200")).await.unwrap();
    let managers = Vec::from_iter(world.cluster.get_topology().list_nodes(Role::Manager));
    world.cluster.kill_nodes(&managers).unwrap();
    tokio::time::timeout(TIMEOUT, poll_readiness("503")).await.unwrap();
}

#[tokio::test]
async fn idle_connections_use_up_no_descriptors_and_keep_nobody_out() {
    const DESCRIPTOR_LIMIT: usize = 200;
    let directory = tempfile::tempdir().unwrap();
    let wrapper = directory.path().join("worldcut");
    let script = format!("#!/bin/sh\nulimit -n {DESCRIPTOR_LIMIT}\nexec '{EXECUTABLE}' \"$@\"\n");
    let source = wrapper.with_extension("txt");
    std::fs::write(&source, script).unwrap();
    // A child of another test could inherit a descriptor of this process, and cause ETXTBSY.
    assert!(
        std::process::Command::new("install").args([&source, &wrapper]).status().unwrap().success()
    );
    let world = World::start_executable(&wrapper).await;
    let mut player = world.log_in(get_character(0)).await;

    let mut idle_streams = Vec::new();
    for role in [Role::Manager, Role::Gateway] {
        for _ in 0..DESCRIPTOR_LIMIT {
            idle_streams.push(world.open_tcp_stream(role).await);
        }
        assert_eq!(world.get_status_code(role, "GET /healthz HTTP/1.1").await, "200");
    }
    let without_hello = (0..DESCRIPTOR_LIMIT).map(|_| world.open_socket());
    let without_hello = futures_util::future::join_all(without_hello);
    let _without_hello = tokio::time::timeout(TIMEOUT, without_hello).await.unwrap();
    assert!(world.log_in(get_character(2)).await.inspect_gold().await >= 1_000);
    assert!(player.inspect_gold().await >= 1_000);
    for role in [Role::Manager, Role::Gateway] {
        let log =
            std::fs::read_to_string(world.cluster.get_log_path(NodeId::new(role, 0))).unwrap();
        assert!(!log.contains("Too many open files"), "{log}");
    }
}

/// The gateway's WebSocket pings wait behind a large view, so a slow reader answers none of them.
#[tokio::test]
async fn a_client_that_answers_no_websocket_ping_stays_connected_only_while_it_sends_pings() {
    let world = World::start().await;
    let mut slow_reader = world.log_in(get_character(0)).await;
    let mut silent = world.log_in(get_character(2)).await;
    let send_pings = async {
        loop {
            slow_reader.send_frame(json!({"type": "ping"})).await;
            tokio::time::sleep(Duration::from_secs(5)).await;
        }
    };
    // A read of the TCP stream answers no ping.
    let mut sink = tokio::io::sink();
    let closure = tokio::io::copy(silent.stream.get_mut(), &mut sink);
    tokio::select! {
        result = tokio::time::timeout(2 * TIMEOUT, closure) => {
            _ = result.expect("the gateway closes a silent connection");
        }
        () = send_pings => {}
    }
    // The answer follows everything that the gateway has sent meanwhile.
    slow_reader.stream.send(Message::Ping("last".into())).await.unwrap();
    let read_backlog = async {
        let expected = Message::Pong("last".into());
        while slow_reader.stream.next().await.unwrap().expect("the socket is open") != expected {}
    };
    tokio::time::timeout(TIMEOUT, read_backlog).await.unwrap();
}

#[tokio::test]
async fn a_full_gateway_answers_health_checks_and_refuses_handshakes() {
    let world = World::start_with_setting("gateway.max_connections = 2").await;
    let (mut first, second) =
        (world.log_in(get_character(0)).await, world.log_in(get_character(1)).await);
    assert_eq!(world.get_status_code(Role::Gateway, "GET /healthz HTTP/1.1").await, "200");
    assert_eq!(world.get_status_code(Role::Gateway, "GET /readyz HTTP/1.1").await, "503");
    let refusal = tokio_tungstenite::connect_async(&world.cluster.list_gateway_urls()[0]).await;
    assert!(refusal.unwrap_err().to_string().contains("503"));
    assert!(first.inspect_gold().await >= 1_000);

    drop(second);
    let wait_until_ready = async {
        while world.get_status_code(Role::Gateway, "GET /readyz HTTP/1.1").await != "200" {}
    };
    tokio::time::timeout(TIMEOUT, wait_until_ready).await.unwrap();
    assert!(world.log_in(get_character(2)).await.inspect_gold().await >= 1_000);
}

#[tokio::test]
async fn a_reconnect_does_not_reset_the_rate_limit() {
    let world = World::start_with_setting("gateway.max_frames_per_s = 100").await;
    let start_time = std::time::Instant::now();
    for _ in 0..4 {
        let mut socket = world.log_in(get_character(0)).await;
        for _ in 0..200 {
            socket.submit_action(build_payment()).await;
        }
        while socket.receive_frame("result").await["seq"] != socket.next_seq - 1 {}
    }
    // 344 of the 800 actions exceed the burst of 256 actions and 2 s.
    assert!(start_time.elapsed() > Duration::from_secs(3), "{:?}", start_time.elapsed());
}

#[tokio::test]
async fn a_connection_above_the_rate_limit_gets_pongs_while_its_pings_are_unread() {
    // One long pause, and many short ones.
    for (rate, frame_count) in [(1, 300), (600, 6_000)] {
        let world = World::start_with_setting(&format!("gateway.max_frames_per_s = {rate}")).await;
        let mut socket = world.log_in(get_character(0)).await;
        for _ in 0..frame_count {
            socket.stream.feed(Message::Pong(Default::default())).await.unwrap();
        }
        socket.stream.flush().await.unwrap();
        for _ in 0..3 {
            socket.receive_frame("pong").await;
        }
    }
}

#[tokio::test]
async fn a_connection_with_many_bytes_of_unanswered_actions_waits_and_loses_none() {
    /// They take 32 MiB, which exceeds the gateway's limit and the buffers of TCP together.
    const ACTION_COUNT: u64 = 800;
    let settings = "failure.timeout_ms = 60_000\ngateway.max_frames_per_s = 1_000_000";
    let world = World::start_with_setting(settings).await;
    let (mut sink, mut frames) = world.log_in(get_character(0)).await.stream.split();
    let signal_servers = |signal| {
        for node in (0..2).map(|index| NodeId::new(Role::Server, index)) {
            world.cluster.signal_node(node, signal).unwrap();
        }
    };
    let mut receive_frames = async |frame_type: &str, mut count: u64| {
        while count > 0 {
            let message = tokio::time::timeout(TIMEOUT, frames.next()).await.unwrap();
            let frame: Value =
                serde_json::from_slice(&message.unwrap().unwrap().into_data()).unwrap_or_default();
            assert_ne!(frame["type"], "error", "{frame}");
            count -= u64::from(frame["type"] == frame_type);
        }
    };
    signal_servers(Signal::STOP);
    let writer = tokio::spawn(async move {
        let action = json!({"kind": "inspect", "padding": "x".repeat(40 << 10)});
        for seq in 1..=ACTION_COUNT {
            sink.send(build_action(seq, action.clone()).to_string().into()).await.unwrap();
        }
    });
    receive_frames("pong", 4).await;
    assert!(!writer.is_finished(), "the gateway has read every action");
    signal_servers(Signal::CONT);
    receive_frames("result", ACTION_COUNT).await;
}

#[tokio::test]
async fn a_burst_of_logins_at_all_gateways_fills_the_world_exactly() {
    let workload = WORKLOAD.replace("machines = 1, servers = 2", "machines = 3, servers = 3");
    let workload = format!("gateway.max_players = 3\n{workload}");
    let world = World::start_workload(Path::new(EXECUTABLE), &workload).await;
    let urls = world.cluster.list_gateway_urls();
    let mut sockets = Vec::new();
    for url in urls.iter().cycle().take(9) {
        let stream = tokio_tungstenite::connect_async(url).await.unwrap().0;
        sockets.push(Socket { stream, next_seq: 1 });
    }
    for (socket, index) in sockets.iter_mut().zip(0..) {
        socket.send_frame(world.build_hello(get_character(index))).await;
    }
    let mut sync_count = 0;
    for socket in &mut sockets {
        let message = tokio::time::timeout(TIMEOUT, socket.stream.next()).await.unwrap();
        let frame: Value = serde_json::from_slice(&message.unwrap().unwrap().into_data()).unwrap();
        assert!(frame["type"] == "sync" || frame["code"] == "full", "{frame}");
        sync_count += usize::from(frame["type"] == "sync");
    }
    assert_eq!(sync_count, 3);
}
