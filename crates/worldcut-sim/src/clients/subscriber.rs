//! One player's subscriptions and inputs, and the checks of what it sees through them.

use std::collections::BTreeSet;

use serde_json::json;
use worldcut_client::{Changes, Session, Subscription, SubscriptionOptions};
use worldcut_protocol::ids::{ItemId, ObjectId, ShardId};

use crate::check::{Check, Snapshot, Violation, ensure};
use crate::game::{ActionIndex, BEAT_OBJECT, Beat, Receipt, Stage};
use crate::plan::Plan;

/// A currency that players get only by credits, and never spend.
const TOKENS: u64 = 40;

/// What one player has seen of the topic, and of the next player's actions.
#[derive(Clone, Debug, Default)]
pub struct Sightings {
    pub beat_count: u64,
    pub gap_count: u64,
    /// The actions whose last step it has seen in the rows of another player.
    pub actions: BTreeSet<ActionIndex>,
}

pub(super) struct Subscriber {
    actor: ObjectId,
    next_player: ObjectId,
    balances: Subscription,
    items: Subscription,
    credit_sums: Subscription,
    /// Those of the next player.
    receipts: Subscription,
    beats: Subscription,
    /// Its own receipts, which the rule refuses.
    forbidden: Subscription,
    /// `None` at the start and after a gap.
    next_beat: Option<u64>,
    last_input_number: u64,
    pub sightings: Sightings,
}

impl Subscriber {
    pub(super) fn new(plan: &Plan, index: usize, session: &mut Session) -> Self {
        let next_player = plan.get_player((index + 1) % plan.player_count);
        let select = SubscriptionOptions::new;
        Self {
            actor: plan.get_player(index),
            next_player,
            credit_sums: session.subscribe(select("credit_sums")),
            balances: session.subscribe(select("balances")),
            items: session.subscribe(select("items")),
            receipts: session.subscribe(select("receipts").with_object(next_player)),
            beats: session.subscribe(select("beats").with_object(BEAT_OBJECT)),
            forbidden: session.subscribe(select("receipts")),
            next_beat: None,
            last_input_number: 0,
            sightings: Sightings::default(),
        }
    }

    pub(super) fn send_input(&mut self, session: &mut Session, shard: Option<ShardId>) {
        let number = self.last_input_number + 1;
        let payment = json!({"payee": self.next_player, "currency": TOKENS});
        let input = json!({"kind": "steer", "number": number, "shard": shard, "payment": payment});
        self.last_input_number = session.send_input(input.into());
    }

    /// Reads every subscription, and returns the actions whose results it has newly shown.
    pub(super) fn read_changes(&mut self) -> Result<Vec<ActionIndex>, Violation> {
        let actor = self.actor;
        if let Some(changes) = self.forbidden.poll_changes() {
            let is_refused = changes.rows.is_empty() && changes.error.is_some();
            ensure!(is_refused, ClientProtocol, "{actor} is refused, but got {changes:?}");
        }
        poll_changes(&mut self.balances)?;
        poll_changes(&mut self.items)?;
        poll_changes(&mut self.credit_sums)?;
        while let Some(Changes { messages, has_gap, .. }) = poll_changes(&mut self.beats)? {
            self.sightings.gap_count += u64::from(has_gap);
            self.next_beat.take_if(|_| has_gap);
            for json in messages {
                let Beat(beat) = json.parse().map_err(|it| Check::ClientProtocol.fail(it))?;
                let expected = self.next_beat.replace(beat + 1).unwrap_or(beat);
                ensure!(
                    beat == expected,
                    ClientProtocol,
                    "{actor} got beat {beat}, not {expected}"
                );
                self.sightings.beat_count += 1;
            }
        }
        let mut actions = Vec::new();
        for (key, json) in poll_changes(&mut self.receipts)?.unwrap_or_default().rows {
            let receipt: Receipt = json.parse().map_err(|it| Check::ClientProtocol.fail(it))?;
            actions.extend(receipt.effect.map(|_| Stage::from_key(key).action));
        }
        self.sightings.actions.extend(&actions);
        Ok(actions)
    }

    /// Describes how the player's state differs from `snapshot`, in which the world is at rest.
    pub(super) fn find_difference(&self, snapshot: &Snapshot) -> Option<String> {
        let (actor, watched) = (self.actor, self.next_player);
        let gold = self.balances.get_row(0).and_then(|json| json.parse().ok());
        let items = snapshot.item_owners.iter().filter(|(_, owner)| **owner == actor);
        let receipts = snapshot.receipt_keys.range((watched, 0)..=(watched, u64::MAX));
        let subjects = [
            ("gold", gold == snapshot.gold.get(&actor).copied()),
            ("items", items.map(|it| *it.0).eq(self.items.copy_rows().into_keys().map(ItemId))),
            ("receipts", receipts.map(|it| it.1).eq(self.receipts.copy_rows().into_keys())),
            ("credits", self.balances.get_row(TOKENS) == self.credit_sums.get_row(TOKENS)),
            ("input", snapshot.get_input_number(actor) == self.last_input_number),
        ];
        let (subject, _) = subjects.into_iter().find(|(_, is_equal)| !is_equal)?;
        Some(format!("the client of {actor} differs from snapshot {} in {subject}", snapshot.epoch))
    }
}

fn poll_changes(subscription: &mut Subscription) -> Result<Option<Changes>, Violation> {
    match subscription.poll_changes() {
        Some(Changes { error: Some(error), .. }) => Err(Check::ClientProtocol.fail(error)),
        changes => Ok(changes),
    }
}
