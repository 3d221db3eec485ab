//! The asynchronous client, with the test as its gateway.

use std::time::Duration;

use futures_util::{FutureExt, SinkExt, StreamExt};
use serde_json::{Value, json};
use tokio::net::{TcpListener, TcpStream};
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
async fn a_client_reads_results_while_its_gateway_reads_no_actions() {
    let (client, _listener, mut socket) = connect_client().await;
    // These 40 MB exceed the buffers of TCP.
    let mut action = client.submit(&0).await.unwrap();
    for _ in 0..200 {
        tokio::task::unconstrained(client.submit(&"x".repeat(200_000))).await.unwrap();
    }
    confirm_first_action(&mut socket, 9).await;
    let outcome = tokio::time::timeout(Duration::from_secs(30), action.wait_for_outcome()).await;
    assert!(matches!(outcome, Ok(Outcome::Durable(_))), "{outcome:?}");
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

async fn confirm_first_action(socket: &mut Socket, epoch: u64) {
    socket.next().await.unwrap().unwrap();
    let result = json!({"type": "result", "seq": 1, "epoch": epoch, "ok": true, "value": 0});
    send_frame(socket, result).await;
    send_frame(socket, json!({"type": "durable", "snapshot": epoch, "seqs": [1]})).await;
}

async fn send_restore(socket: &mut Socket, snapshot: u64) {
    let mut sync = build_sync(2);
    sync["restored"] = json!(snapshot);
    send_frame(socket, sync).await;
}

#[tokio::test]
async fn a_thread_that_stalls_through_a_restore_records_the_revocation_last() {
    let (client, _listener, mut socket) = connect_client().await;
    let mut outcomes = client.subscribe_outcomes();
    let action_id = client.submit(&0).await.unwrap().get_id();
    confirm_first_action(&mut socket, 9).await;
    let unrecorded = outcomes.receive_outcome().await;
    let (resume_sender, resume_receiver) = std::sync::mpsc::channel();
    let reader = std::thread::spawn(move || {
        resume_receiver.recv().unwrap();
        Vec::from_iter(std::iter::successors(unrecorded, |_| outcomes.poll_outcome()))
    });
    send_restore(&mut socket, 8).await;
    let notice = Event::Synced { generation: 2, restored: Some(8) };
    while client.receive_event().await.unwrap() != notice {}
    resume_sender.send(()).unwrap();
    let [first, second] = &reader.join().unwrap()[..] else { panic!("expected two events") };
    assert!(matches!(first.outcome, Outcome::Durable(_)));
    assert_eq!((&second.outcome, second.restored), (&Outcome::Revoked, Some(8)));
    assert_eq!([first.action_id, second.action_id], [action_id; 2]);
}

#[tokio::test]
async fn a_late_reader_gets_a_revocation_before_later_outcomes_and_delays_no_handle() {
    let (client, _listener, mut socket) = connect_client().await;
    client.receive_event().await.unwrap();
    let mut outcomes = client.subscribe_outcomes();
    let mut action = client.submit(&0).await.unwrap();
    confirm_first_action(&mut socket, 9).await;
    let first_outcome = action.wait_for_outcome().await;
    action = client.submit(&0).await.unwrap();
    socket.next().await.unwrap().unwrap();
    send_restore(&mut socket, 8).await;
    assert_eq!(action.wait_for_outcome().await, Outcome::Revoked);
    action = client.submit(&0).await.unwrap();
    let mut later_outcomes = client.subscribe_outcomes();
    confirm_first_action(&mut socket, 20).await;
    let last_outcome = later_outcomes.receive_outcome().await.unwrap().outcome;
    assert!(matches!([&first_outcome, &last_outcome], [Outcome::Durable(_), Outcome::Durable(_)]));
    assert_eq!(action.wait_for_outcome().now_or_never().as_ref(), Some(&last_outcome));

    drop((client, action));
    let mut events = Vec::new();
    while let Some(event) = outcomes.receive_outcome().await {
        events.push((event.action_id, event.outcome));
    }
    let expected =
        [(0, first_outcome), (0, Outcome::Revoked), (1, Outcome::Revoked), (2, last_outcome)];
    assert_eq!(events, expected);
}
