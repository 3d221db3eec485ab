//! Runs the Rust SDK under the conformance suite; see `sdk/conformance/harness.py`.

use std::collections::HashMap;
use std::error::Error;

use serde::Deserialize;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::task::JoinHandle;
use worldcut_client::{
    ActionHandle, ActionResult, Client, ClientError, ClientOptions, Event, Outcome, OutcomeEvent,
    OutcomeStream, Subscription,
};

#[derive(Deserialize)]
struct Config {
    gateways: Vec<String>,
    token: String,
    resubmit_lost: bool,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let config = std::env::args().nth(1).ok_or("expected the configuration as an argument")?;
    let Config { gateways, token, resubmit_lost } = serde_json::from_str(&config)?;
    let options = ClientOptions { resubmit_lost, ..ClientOptions::new(gateways, token) };
    let client = match Client::connect(options).await {
        Ok(client) => client,
        Err(error) => return report_closure(error),
    };
    let outcomes = client.subscribe_outcomes();
    let report_until_closed = async {
        let (error, ()) = tokio::join!(report_events(&client), report_outcomes(outcomes));
        report_closure(error?)
    };
    tokio::try_join!(submit_actions(&client), report_until_closed).map(drop)
}

async fn report_outcomes(mut outcomes: OutcomeStream) {
    while let Some(OutcomeEvent { action_id, outcome, restored, .. }) =
        outcomes.receive_outcome().await
    {
        let (status, result) = split_outcome(outcome);
        let line = json!({
            "event": "stream",
            "action_id": action_id,
            "status": status,
            "result": result.map(describe_result),
            "restored": restored,
        });
        println!("{line}");
    }
}

async fn submit_actions(client: &Client) -> Result<(), Box<dyn Error>> {
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    let mut last_task: Option<JoinHandle<ActionHandle>> = None;
    let mut subscriptions = HashMap::new();
    for id in 0.. {
        let line = lines.next_line().await?.ok_or("standard input was closed")?;
        if let Some((command, argument)) =
            line.split_once(' ').filter(|_| line.starts_with(char::is_lowercase))
        {
            match command {
                "forget" => client.forget_outcomes_before(argument.parse()?),
                "input" => {
                    let number = client.send_input(&serde_json::from_str::<Value>(argument)?)?;
                    println!("{}", json!({"event": "input", "id": id, "number": number}));
                }
                "subscribe" => {
                    let subscription = client.subscribe(serde_json::from_str(argument)?);
                    subscriptions.insert(id, tokio::spawn(report_changes(id, subscription)));
                }
                _ => subscriptions[&argument.parse()?].abort(),
            }
            continue;
        }
        if line == "reread" {
            let mut handle = last_task.ok_or("no action precedes `reread`")?.await?;
            let (status, _) = split_outcome(handle.wait_for_outcome().await);
            let has_result = handle.wait_for_result().await.is_some();
            println!("{}", json!({"event": "reread", "status": status, "has_result": has_result}));
            last_task = Some(tokio::spawn(async { handle }));
            continue;
        }
        let handle = client.submit(&serde_json::from_str::<Value>(&line)?).await?;
        last_task = Some(tokio::spawn(follow_action(id, handle)));
    }
    Ok(())
}

async fn report_changes(id: u64, mut subscription: Subscription) {
    while let Some(changes) = subscription.receive_changes().await {
        let line = json!({
            "event": "changes",
            "id": id,
            "rows": changes.rows,
            "removed": Vec::from_iter(changes.removed.iter().map(u64::to_string)),
            "all_rows": subscription.copy_rows(),
            "messages": changes.messages,
            "has_gap": changes.has_gap,
            "error": changes.error.map(|error| error.code),
        });
        println!("{line}");
    }
}

fn split_outcome(outcome: Outcome) -> (&'static str, Option<ActionResult>) {
    match outcome {
        Outcome::Durable(result) => ("durable", Some(result)),
        Outcome::Lost => ("lost", None),
        Outcome::Revoked => ("revoked", None),
        Outcome::Unknown => ("unknown", None),
    }
}

async fn follow_action(id: u64, mut handle: ActionHandle) -> ActionHandle {
    let result = handle.wait_for_result().await.map(describe_result);
    let action_id = handle.get_id();
    println!("{}", json!({"event": "result", "id": id, "action_id": action_id, "result": result}));
    let (status, result) = split_outcome(handle.wait_for_outcome().await);
    let described = result.clone().map(describe_result);
    println!("{}", json!({"event": "outcome", "id": id, "status": status, "result": described}));
    if let Some(ActionResult { start_epoch, value_error, .. }) = result {
        let code = value_error.map(|error| error.code);
        let details =
            json!({"event": "details", "id": id, "start_epoch": start_epoch, "value_error": code});
        println!("{details}");
    }
    handle
}

fn describe_result(ActionResult { value, .. }: ActionResult) -> Value {
    json!({"value": value.as_ref().ok(), "error": value.as_ref().err().map(|error| &error.code)})
}

/// Returns why the client has stopped.
async fn report_events(client: &Client) -> Result<ClientError, Box<dyn Error>> {
    loop {
        let line = match client.receive_event().await {
            Ok(Event::Synced { generation, restored }) => {
                json!({"event": "sync", "generation": generation, "restored": restored})
            }
            Ok(Event::Update(frame)) => {
                json!({"event": "update", "update": serde_json::from_slice::<Value>(&frame)?})
            }
            Ok(Event::Error(error)) if error.history_lost => json!({"event": "history_lost"}),
            Ok(_) => continue,
            Err(error) => return Ok(error),
        };
        println!("{line}");
    }
}

fn report_closure(error: ClientError) -> Result<(), Box<dyn Error>> {
    let ClientError::Refused(error) = error else { return Err(error.into()) };
    println!(
        "{}",
        json!({"event": "closed", "code": error.code, "retry_after_ms": error.retry_after_ms})
    );
    Ok(())
}
