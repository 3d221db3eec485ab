//! The asynchronous client, with the test as its gateway.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::{FutureExt, SinkExt, StreamExt};
use serde_json::{Value, json};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio_tungstenite::{WebSocketStream, accept_async};
use worldcut_client::{Client, ClientError, ClientOptions, ErrorCode, Event, Outcome};

type Socket = WebSocketStream<TcpStream>;

async fn send_frame(socket: &mut Socket, frame: Value) {
    socket.send(frame.to_string().into()).await.unwrap();
}

fn build_sync(generation: u32) -> Value {
    json!({"type": "sync", "generation": generation, "next_seq": 1, "actor": "7", "resume": "r"})
}

/// Returns a connected client, its gateway's listener, and the gateway's end of the connection.
async fn connect_client() -> (Client, TcpListener, Socket) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let gateways = vec![format!("ws://{}", listener.local_addr().unwrap())];
    let silence_timeout = Duration::from_secs(60);
    let options = ClientOptions { silence_timeout, ..ClientOptions::new(gateways, "t".into()) };
    let accept = async {
        let mut socket = accept_async(listener.accept().await.unwrap().0).await.unwrap();
        socket.next().await.unwrap().unwrap();
        send_frame(&mut socket, build_sync(1)).await;
        socket
    };
    let (client, socket) = tokio::join!(Client::connect(options), accept);
    (client.unwrap(), listener, socket)
}

#[tokio::test]
async fn updates_do_not_displace_the_notice_of_a_restore() {
    let (client, _listener, mut socket) = connect_client().await;
    let mut sync = build_sync(2);
    sync["restored"] = json!(9);
    send_frame(&mut socket, sync).await;
    for tick in 0..1_000 {
        send_frame(&mut socket, json!({"type": "update", "tick": tick})).await;
    }
    let mut action = client.submit(&json!({})).await.unwrap();
    send_frame(&mut socket, json!({"type": "error", "code": "replaced", "message": ""})).await;
    action.wait_for_outcome().await;
    let expected = Event::Synced { generation: 2, restored: Some(9) };
    assert_eq!(client.receive_event().await, Ok(expected));
}

#[tokio::test]
async fn submit_waits_only_at_the_limit_also_without_a_connection() {
    let (client, listener, socket) = connect_client().await;
    drop(socket);
    let _unanswered_handshake = listener.accept().await.unwrap();
    let submit = || tokio::task::unconstrained(client.submit(&0)).now_or_never();
    assert_eq!((0..20_000).map_while(|_| submit()).count(), 16_384);
}

#[tokio::test]
async fn a_client_that_was_dropped_during_its_handshake_sends_no_hello() {
    let (client, listener, socket) = connect_client().await;
    drop(socket);
    let (stream, _) = listener.accept().await.unwrap();
    drop(client);
    let message = accept_async(stream).await.unwrap().next().await;
    assert!(!matches!(message, Some(Ok(_))), "{message:?}");
}

#[tokio::test]
async fn a_failed_write_does_not_hide_the_error_that_preceded_it() {
    let (client, listener, mut socket) = connect_client().await;
    // The client is still writing these actions when the gateway closes the connection.
    let error = json!({"type": "error", "code": "replaced", "message": ""});
    let mut action = client.submit(&0).await.unwrap();
    for _ in 0..100 {
        tokio::task::unconstrained(client.submit(&"x".repeat(200_000))).await.unwrap();
    }
    socket.next().await.unwrap().unwrap();
    send_frame(&mut socket, error).await;
    drop(socket);
    tokio::select! {
        outcome = action.wait_for_outcome() => assert_eq!(outcome, Outcome::Unknown),
        _ = listener.accept() => panic!("the client has reconnected"),
    }
    let error = client.submit(&0).await.err();
    assert!(matches!(error, Some(ClientError::Refused(it)) if it.code == ErrorCode::Replaced));
}

#[tokio::test]
async fn tls_does_not_depend_on_the_default_provider_of_the_process() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("wss://{}", listener.local_addr().unwrap());
    let read_client_hello = async { listener.accept().await.unwrap().0.peek(&mut [0]).await };
    tokio::select! {
        _ = Client::connect(ClientOptions::new(vec![url], "t".into())) => panic!("it has returned"),
        byte_count = read_client_hello => assert_eq!(byte_count.unwrap(), 1),
    }
    // rustls would have installed one, or panicked if the program had a second.
    assert!(rustls::crypto::CryptoProvider::get_default().is_none());
}

#[tokio::test]
async fn an_outcome_that_is_read_after_the_notice_of_a_restore_accounts_for_it() {
    let (client, _listener, mut socket) = connect_client().await;
    let mut actions = Vec::new();
    for (seq, start_epoch, epoch) in [(1, 8, 8), (2, 8, 9), (3, 9, 9), (1, 20, 20)] {
        if epoch == 20 {
            let mut sync = build_sync(2);
            sync["restored"] = json!(8);
            send_frame(&mut socket, sync).await;
            let notice = Event::Synced { generation: 2, restored: Some(8) };
            while client.receive_event().await.unwrap() != notice {}
        }
        actions.push(client.submit(&0).await.unwrap());
        socket.next().await.unwrap().unwrap();
        let result = json!({
            "type": "result", "seq": seq, "start_epoch": start_epoch, "epoch": epoch, "ok": true, "value": 0,
        });
        send_frame(&mut socket, result).await;
        send_frame(&mut socket, json!({"type": "durable", "snapshot": epoch, "seqs": [seq]})).await;
    }
    assert!(matches!(actions[0].wait_for_outcome().await, Outcome::Durable(_)));
    assert_eq!(actions[1].wait_for_outcome().await, Outcome::Unknown);
    assert_eq!(actions[2].wait_for_outcome().await, Outcome::Revoked);
    assert!(matches!(actions[3].wait_for_outcome().await, Outcome::Durable(_)));
}

/// Returns the order in which a game records an outcome and the notice that revokes it, if
/// `spawn_reader` runs the code that stalls for `stall_time` between reading and recording the outcome.
async fn record_outcome_and_notice(
    stall_time: Duration,
    spawn_reader: impl FnOnce(BoxFuture<'static, ()>) -> JoinHandle<()>,
) -> Vec<&'static str> {
    let (client, _listener, mut socket) = connect_client().await;
    let mut action = client.submit(&0).await.unwrap();
    socket.next().await.unwrap().unwrap();
    let result = json!({"type": "result", "seq": 1, "epoch": 9, "ok": true, "value": 0});
    send_frame(&mut socket, result).await;
    send_frame(&mut socket, json!({"type": "durable", "snapshot": 9, "seqs": [1]})).await;
    let (records, (read_sender, read_receiver)) =
        (Arc::new(Mutex::new(Vec::new())), std::sync::mpsc::channel());
    let reader_records = records.clone();
    let reader = spawn_reader(Box::pin(async move {
        assert!(matches!(action.wait_for_outcome().await, Outcome::Durable(_)));
        drop(action);
        read_sender.send(()).unwrap();
        std::thread::sleep(stall_time);
        reader_records.lock().unwrap().push("durable");
    }));
    tokio::task::spawn_blocking(move || read_receiver.recv()).await.unwrap().unwrap();
    let mut sync = build_sync(2);
    sync["restored"] = json!(8);
    send_frame(&mut socket, sync).await;
    let notice = Event::Synced { generation: 2, restored: Some(8) };
    while client.receive_event().await.unwrap() != notice {}
    records.lock().unwrap().push("notice");
    reader.await.unwrap();
    records.lock().unwrap().clone()
}

#[test]
fn a_notice_waits_for_a_task_that_has_read_an_outcome_until_it_yields() {
    let game_runtime = tokio::runtime::Runtime::new().unwrap();
    let records =
        record_outcome_and_notice(Duration::from_secs(3), |reader| game_runtime.spawn(reader));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    assert_eq!(runtime.block_on(records), ["durable", "notice"]);
}

#[tokio::test]
async fn a_notice_waits_for_a_thread_that_has_just_read_an_outcome() {
    let runtime = tokio::runtime::Handle::current();
    let spawn_reader = |reader| tokio::task::spawn_blocking(move || runtime.block_on(reader));
    let records = record_outcome_and_notice(Duration::from_millis(100), spawn_reader).await;
    assert_eq!(records, ["durable", "notice"]);
}

#[tokio::test]
#[should_panic(expected = "the notice has overtaken the record")]
async fn known_issue_a_notice_waits_for_a_thread_that_stalls_for_seconds() {
    let runtime = tokio::runtime::Handle::current();
    let spawn_reader = |reader| tokio::task::spawn_blocking(move || runtime.block_on(reader));
    let records = record_outcome_and_notice(Duration::from_secs(10), spawn_reader).await;
    assert_eq!(records, ["durable", "notice"], "the notice has overtaken the record");
}

/// Returns the order in which a game records the notice of a restore and the outcome of a later
/// action, if it reads that notice `event_delay` after the gateway has confirmed the action.
async fn record_notice_and_later_outcome(event_delay: Duration) -> Vec<&'static str> {
    let (client, _listener, mut socket) = connect_client().await;
    client.receive_event().await.unwrap();
    let mut revoked = client.submit(&0).await.unwrap();
    socket.next().await.unwrap().unwrap();
    let mut sync = build_sync(2);
    (sync["restored"], sync["revoked_seq"]) = (json!(8), json!(1));
    send_frame(&mut socket, sync).await;
    assert_eq!(revoked.wait_for_outcome().await, Outcome::Revoked);
    let mut action = client.submit(&0).await.unwrap();
    socket.next().await.unwrap().unwrap();
    let result = json!({"type": "result", "seq": 1, "epoch": 20, "ok": true, "value": 0});
    send_frame(&mut socket, result).await;
    send_frame(&mut socket, json!({"type": "durable", "snapshot": 20, "seqs": [1]})).await;
    let records = Mutex::new(Vec::new());
    let read_outcome = async {
        assert!(matches!(action.wait_for_outcome().await, Outcome::Durable(_)));
        records.lock().unwrap().push("durable");
    };
    let read_notice = async {
        tokio::time::sleep(event_delay).await;
        let notice = Event::Synced { generation: 2, restored: Some(8) };
        assert_eq!(client.receive_event().await, Ok(notice));
        records.lock().unwrap().push("notice");
    };
    tokio::join!(read_outcome, read_notice);
    records.into_inner().unwrap()
}

#[tokio::test]
async fn an_outcome_from_after_a_restore_waits_until_the_game_has_read_the_notice() {
    let records = record_notice_and_later_outcome(Duration::from_secs(2)).await;
    assert_eq!(records, ["notice", "durable"]);
}

#[tokio::test]
#[should_panic(expected = "the outcome has overtaken the notice")]
async fn known_issue_an_outcome_waits_for_a_notice_that_is_unread_for_many_seconds() {
    let records = record_notice_and_later_outcome(Duration::from_secs(12)).await;
    assert_eq!(records, ["notice", "durable"], "the outcome has overtaken the notice");
}
