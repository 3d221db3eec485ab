//! The JSON form of the transfer log's records and gaps.

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use serde::{Serialize, Serializer};
use serde_json::json;
use worldcut_protocol::ids::{Currency, Epoch, ItemId, ObjectId, ShardId};
use worldcut_protocol::lineage::{HistoryId, SnapshotRef};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::session::Principal;
use worldcut_protocol::transfers::{Carrier, Cause, Entry, Movement, Reader, Record};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum RecordKind {
    Send,
    Receive,
    Mint,
    Destroy,
    /// The change of the object's currencies between two snapshots that its records do not explain.
    Unrecorded,
}

/// One change to what an object holds. `docs/transfer-log.md` describes the fields.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct TransferRecord {
    pub id: Option<String>,
    pub history: HistoryId,
    pub epoch: Epoch,
    pub time: String,
    pub unix_time_ms: u64,
    pub object: ObjectId,
    pub counterparty: Option<ObjectId>,
    pub kind: RecordKind,
    pub via: Option<Carrier>,
    pub transfer: Option<String>,
    pub reason: Option<u16>,
    pub gold: i128,
    pub currencies: BTreeMap<Currency, i128>,
    pub items: Vec<ItemId>,
    pub handler: Option<String>,
    #[serde(serialize_with = "serialize_cause")]
    pub cause: Option<Cause>,
    pub note: Option<String>,
    pub revoked: bool,
}

fn serialize_cause<S: Serializer>(cause: &Option<Cause>, serializer: S) -> Result<S::Ok, S::Error> {
    let json = cause.map(|cause| match cause {
        Cause::Action { actor, principal, session, seq } => {
            let mut json =
                json!({ "kind": "action", "actor": actor, "session": session, "seq": seq });
            match principal {
                Principal::Player => {}
                Principal::Service(service) => json["service"] = service.into(),
                Principal::Operator => json["kind"] = "operator".into(),
            }
            json
        }
        Cause::Input { actor } => json!({ "kind": "input", "actor": actor }),
        Cause::Command { id } => json!({ "kind": "operator", "command": format!("{id:x}") }),
        Cause::Engine | Cause::Genesis | Cause::Tick | Cause::Timer => json!({ "kind": cause }),
    });
    json.serialize(serializer)
}

pub(super) fn format_record_time(unix_time_ms: u64) -> String {
    // The formatter panics after the year 9999.
    let time = UNIX_EPOCH + Duration::from_millis(unix_time_ms.min(1 << 47));
    humantime::format_rfc3339_millis(time).to_string()
}

/// Returns whether a restore or a fork has abandoned `snapshot`.
pub(super) fn is_revoked(placement: &Placement, snapshot: SnapshotRef) -> bool {
    let head = SnapshotRef { history: placement.lineage.get_current().id, epoch: Epoch::MAX };
    !placement.is_ancestor(snapshot, head)
}

impl TransferRecord {
    /// Returns a record without assets.
    pub(in crate::admin) fn new(
        object: ObjectId,
        kind: RecordKind,
        at: SnapshotRef,
        unix_time_ms: u64,
    ) -> Self {
        Self {
            id: None,
            history: at.history,
            epoch: at.epoch,
            time: format_record_time(unix_time_ms),
            unix_time_ms,
            object,
            counterparty: None,
            kind,
            via: None,
            transfer: None,
            reason: None,
            gold: 0,
            currencies: BTreeMap::new(),
            items: Vec::new(),
            handler: None,
            cause: None,
            note: None,
            revoked: false,
        }
    }

    pub(super) fn from_entry(Entry { history, id, record }: &Entry, placement: &Placement) -> Self {
        let Record { object, movement, unix_time_ms, handler, cause, note, .. } = *record;
        let (kind, via, reason) = match movement {
            Movement::Send { carrier, .. } => (RecordKind::Send, Some(carrier), None),
            Movement::Receive { carrier, .. } => (RecordKind::Receive, Some(carrier), None),
            Movement::Mint { reason } => (RecordKind::Mint, None, Some(reason)),
            Movement::Destroy { reason } => (RecordKind::Destroy, None, Some(reason)),
        };
        let snapshot = SnapshotRef { history: *history, epoch: id.epoch };
        let to_option = |text: &str| (!text.is_empty()).then(|| text.to_owned());
        let mut json = Self {
            id: Some(id.to_string()),
            counterparty: movement.get_counterparty(),
            via,
            transfer: movement.get_transfer_id().map(|id| id.to_string()),
            reason,
            items: record.items.to_vec(),
            handler: to_option(handler),
            cause: Some(cause),
            note: to_option(note),
            revoked: is_revoked(placement, snapshot),
            ..Self::new(object, kind, snapshot, unix_time_ms)
        };
        for (currency, amount) in &record.amounts {
            json.add_amount(*currency, movement.get_sign() * i128::from(*amount));
        }
        json
    }

    pub(super) fn add_amount(&mut self, currency: Currency, amount: i128) {
        match currency {
            Currency::GOLD => self.gold += amount,
            _ => *self.currencies.entry(currency).or_default() += amount,
        }
    }
}

/// Epochs of which the log lacks the records of `shards`.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct TransferGap {
    pub history: HistoryId,
    pub first_epoch: Epoch,
    pub last_epoch: Epoch,
    pub shards: Vec<ShardId>,
    pub expired: bool,
}

impl TransferGap {
    pub(super) fn is_revoked(&self, placement: &Placement) -> bool {
        // A gap can begin in disputed epochs, and continue in the chosen branch.
        let Self { history, first_epoch, last_epoch, .. } = *self;
        let later_epochs = placement.disputed_epochs.iter().map(|it| it.last_epoch + 1);
        let epochs = later_epochs.filter(|epoch| (first_epoch..=last_epoch).contains(epoch));
        epochs
            .chain([first_epoch])
            .all(|epoch| is_revoked(placement, SnapshotRef { history, epoch }))
    }

    /// Lists what the finished `reader` has not found, oldest first.
    pub(super) fn list_all(reader: &Reader) -> Vec<Self> {
        let (missing, expired_epoch) = (reader.get_missing(), reader.get_expired_epoch());
        let mut shards = BTreeMap::<_, Vec<_>>::new();
        for part in [missing.clip(0..=expired_epoch), missing.clip(expired_epoch + 1..=Epoch::MAX)]
        {
            for span in part.list_spans() {
                shards.entry((span.first, span.last, span.history)).or_default().push(span.shard);
            }
        }
        Vec::from_iter(shards.into_iter().map(|((first_epoch, last_epoch, history), shards)| {
            Self { history, first_epoch, last_epoch, shards, expired: last_epoch <= expired_epoch }
        }))
    }
}

impl fmt::Display for TransferGap {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { first_epoch, last_epoch, shards, expired, .. } = self;
        let state = if *expired {
            "have expired"
        } else {
            "are on no store that answers and can read them"
        };
        let count = shards.len();
        write!(
            formatter,
            "the records of epochs {first_epoch} to {last_epoch} {state}, for {count} shards"
        )
    }
}
