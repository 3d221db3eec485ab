//! Runs the Rust SDK under the conformance suite; see `sdk/conformance/harness.py`.

use std::error::Error;

use serde::Deserialize;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::task::JoinHandle;
use worldcut_client::{
    ActionHandle, ActionResult, Client, ClientError, ClientOptions, Event, Outcome,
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
    match Client::connect(options).await {
        Ok(client) => tokio::try_join!(submit_actions(&client), report_events(&client)).map(drop),
        Err(error) => report_closure(error),
    }
}

async fn submit_actions(client: &Client) -> Result<(), Box<dyn Error>> {
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    let mut last_task: Option<JoinHandle<ActionHandle>> = None;
    for id in 0.. {
        let line = lines.next_line().await?.ok_or("standard input was closed")?;
        if line == "reread" {
            let mut handle = last_task.ok_or("no action precedes `reread`")?.await?;
            let (status, _) = wait_for_status(&mut handle).await;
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

async fn wait_for_status(handle: &mut ActionHandle) -> (&'static str, Option<ActionResult>) {
    match handle.wait_for_outcome().await {
        Outcome::Durable(result) => ("durable", Some(result)),
        Outcome::Lost => ("lost", None),
        Outcome::Revoked => ("revoked", None),
        Outcome::Unknown => ("unknown", None),
    }
}

async fn follow_action(id: u64, mut handle: ActionHandle) -> ActionHandle {
    let result = handle.wait_for_result().await.map(describe_result);
    println!("{}", json!({"event": "result", "id": id, "result": result}));
    let (status, result) = wait_for_status(&mut handle).await;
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

async fn report_events(client: &Client) -> Result<(), Box<dyn Error>> {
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
            Err(error) => return report_closure(error),
        };
        println!("{line}");
    }
}

fn report_closure(error: ClientError) -> Result<(), Box<dyn Error>> {
    let ClientError::Refused(error) = error else { return Err(error.into()) };
    println!("{}", json!({"event": "closed", "code": error.code}));
    Ok(())
}
