//! Runs an operator's action exactly once, on the server of a zone and without a client's session.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use tokio::time::{Instant, timeout_at};
use worldcut_client::ActionError;
use worldcut_protocol::ids::{Epoch, ObjectId, ShardId};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::ClusterState;
use worldcut_protocol::protocol::session::{
    ConnectionId, EventKind, RequestKind, ResultKind, SavedResult, SessionRequest, SessionRequests,
};

use super::connection::{Incoming, Mailbox};
use super::{AdminClient, require_placement};

/// How long an action may have no result.
const RESULT_TIMEOUT: Duration = Duration::from_secs(60);
/// A server answers only a repeat of the request. The periods between repeats double up to the
/// last, after which the zone is located again.
const REPEAT_PERIODS_MS: [u64; 7] = [5, 10, 20, 40, 80, 160, 320];
const UNKNOWN_OUTCOME: &str = "the action may have taken effect, or may still do so";

impl AdminClient {
    /// Runs the operator action `action`, and returns a snapshot in which its success is durable.
    pub(crate) async fn run_action(&self, action: &serde_json::Value) -> Result<Epoch> {
        Ok(self.run_action_with_value(action).await?.0)
    }

    /// Like [`Self::run_action`], and also returns the JSON of the action's value.
    pub(crate) async fn run_action_with_value(
        &self,
        action: &serde_json::Value,
    ) -> Result<(Epoch, Vec<u8>)> {
        let status = self.get_status().await?;
        let placement = require_placement(&status)?;
        let shard = ShardId(rand::random_range(0..placement.shards.len()) as u16);
        let mut mailbox = self.connection.open_mailbox();
        let request = SessionRequest {
            shard,
            actor: ObjectId::from_zone(shard),
            connection: ConnectionId { term: 0, counter: mailbox.id },
            kind: RequestKind::Command {
                id: mailbox.id,
                earlier_epoch: status.newest_complete_snapshot,
                json: action.to_string().into(),
            },
        };
        let outcome = self.wait_until_durable(&request, &mut mailbox).await;
        match outcome.map_err(|error| error.context(UNKNOWN_OUTCOME))? {
            (_, SavedResult { kind: ResultKind::Error, json, .. }) => {
                Err(serde_json::from_slice::<ActionError>(&json)?.into())
            }
            (snapshot, result) => Ok((snapshot, result.json.to_vec())),
        }
    }

    /// Repeats `request`, also after a rollback, until a complete snapshot has its result.
    async fn wait_until_durable(
        &self,
        request: &SessionRequest,
        mailbox: &mut Mailbox,
    ) -> Result<(Epoch, SavedResult)> {
        let deadline = Instant::now() + RESULT_TIMEOUT;
        loop {
            ensure!(Instant::now() < deadline, "no durable result after {RESULT_TIMEOUT:?}");
            let status = self.get_status().await?;
            let placement = status.placement.filter(|_| status.state == ClusterState::Running);
            for period_ms in REPEAT_PERIODS_MS {
                if let Some(placement) = &placement {
                    let requests = SessionRequests {
                        history: placement.lineage.get_current().id,
                        generation: placement.generation,
                        color: status.newest_complete_snapshot.max(placement.first_epoch),
                        is_budget_low: false,
                        bans: None,
                        requests: vec![request.clone()],
                    };
                    let server = placement.shards[request.shard.to_index()].server;
                    self.connection.send(server, Message::SessionRequests(requests));
                }
                let round_end = Instant::now() + Duration::from_millis(period_ms);
                while let Ok(incoming) = timeout_at(round_end, mailbox.receive()).await {
                    match incoming {
                        Incoming::Event(generation, EventKind::Result { result, .. }) => {
                            // The next periodic snapshot may be minutes away.
                            let snapshot = self.create_snapshot(false, false, None).await?;
                            if snapshot.generation == generation {
                                return Ok((snapshot.id, result));
                            }
                        }
                        Incoming::Event(_, EventKind::Refused(_)) => {
                            bail!("later commands have evicted any record of it")
                        }
                        _ => {}
                    }
                }
            }
        }
    }
}
