//! Keeps the results of a destroyed actor at its home for a while, for a client that reconnects.
//!
//! A tombstone starts no action. It only tells its session which ones had started, and their results.

use serde::{Deserialize, Serialize};
use worldcut_protocol::codec;
use worldcut_protocol::ids::{Epoch, Generation, ObjectId, Tick};
use worldcut_protocol::lineage::{Continuity, Lineage};
use worldcut_protocol::protocol::session::{
    ConnectionId, EventKind, Refusal, RequestKind, Resume, SavedResult, SessionEvent,
    SessionRequest,
};
use worldcut_protocol::rows::{RowKey, tag};
use xxhash_rust::xxh3::xxh3_64;

use super::{Caller, ConnectionRow, SessionRow, get_action_key};
use crate::api::{Context, Origin, Result, Sender};
use crate::world::{Dispatcher, Invocation, Shard, Value};

/// An hour of world time.
const TOMBSTONE_LIFETIME_TICKS: Tick = 72_000;
/// A tombstone is copied in one step, so a session with more bytes of results gets none.
const MAX_TOMBSTONE_BYTES: usize = 8 << 20;

/// The session of an object's last connection. It is part of the archive format.
#[derive(Serialize, Deserialize)]
struct Tombstone {
    /// The connection whose requests it answers, and the generation in which that attached.
    attachment: (ConnectionId, Generation),
    session: SessionRow,
    /// From `session.ack_seq + 1` on.
    results: Vec<SavedResult>,
}

impl Tombstone {
    /// Returns whether the world has everything of the session that a client with these values was told.
    fn is_continued_by(
        &self,
        resume: Resume,
        ack_seq: u64,
        durable_epoch: Epoch,
        lineage: &Lineage,
    ) -> bool {
        let end = lineage.find_history(resume.get_history(lineage)).and_then(|history| history.end);
        // A result that the client has not acknowledged may be from after that end.
        let acknowledged_count = ack_seq.saturating_sub(self.session.ack_seq) as usize;
        let epochs = self.results.iter().take(acknowledged_count).map(|result| result.epoch);
        let newest_epoch = epochs.fold(durable_epoch, Epoch::max);
        self.session.created == resume.created
            && self.session.confirmed <= resume.connection
            && ack_seq < self.session.next_seq
            && lineage
                .find_last_restore()
                .is_none_or(|it| it.first_generation <= self.session.generation)
            && resume.check_continuity(lineage) == Continuity::Intact
            && end.is_none_or(|(_, last_epoch)| newest_epoch <= last_epoch)
    }

    fn list_results(&self, first_seq: u64, count: usize) -> Vec<EventKind> {
        let results = self.results.iter().zip(self.session.ack_seq + 1..);
        let results = results.skip_while(|(_, seq)| *seq < first_seq).take(count);
        results.map(|(result, seq)| EventKind::Result { seq, result: result.clone() }).collect()
    }
}

impl Context<'_> {
    fn build_tombstone(&self) -> Result<Option<Tombstone>> {
        let connection: Option<ConnectionRow> = self.decode_row(RowKey::CONNECTION)?;
        let Some(ConnectionRow { id, generation, session_number, .. }) = connection else {
            return Ok(None);
        };
        let session: Option<SessionRow> =
            self.decode_row(RowKey::new(tag::SESSIONS, session_number))?;
        let Some(session) = session.filter(|it| it.next_seq > 1) else { return Ok(None) };
        let (mut results, mut byte_count) = (Vec::new(), 0);
        for seq in session.ack_seq + 1..session.next_seq {
            let Some(result) = self.read_result(get_action_key(session_number, seq))? else {
                return Ok(None);
            };
            byte_count += result.json.len();
            if byte_count > MAX_TOMBSTONE_BYTES {
                return Ok(None);
            }
            results.push(result);
        }
        Ok(Some(Tombstone { attachment: (id, generation), session, results }))
    }
}

impl Dispatcher<'_> {
    /// Returns the tombstone of the destroyed object in `slot`, if a client has acted on it.
    pub(in crate::world) fn encode_tombstone(&mut self, slot: usize) -> Option<Vec<u8>> {
        self.shard.table.get_slot(slot).1.get_row(RowKey::CONNECTION)?;
        let invocation = Invocation::new(slot, Sender::Timer, Origin::Discard);
        let tombstone = self.execute_engine_step(invocation, |context| context.build_tombstone());
        tombstone.as_ref().map(codec::encode)
    }

    /// Answers a request for an object that is not here, and returns false if no tombstone applies.
    pub(super) fn serve_from_tombstone(
        &mut self,
        caller: Caller,
        request: &SessionRequest,
    ) -> bool {
        let Some(row) = self.shard.table.get_row(request.actor, RowKey::TOMBSTONE) else {
            return false;
        };
        let (expiry, mut tombstone): (Tick, Tombstone) =
            codec::decode(row).expect("only the engine writes tombstones");
        let (generation, lineage) = (self.executor.generation, &self.executor.lineage);
        let (attachment, SessionRow { next_seq, created, id_hash, .. }) =
            ((caller.connection, generation), tombstone.session);
        let answers = match request.kind {
            // Once it has the answer, a connection attaches again only to ask if its actor exists.
            RequestKind::Attach {
                ref session,
                ack_seq,
                durable_epoch,
                resume: Some(resume),
                ..
            } if (resume.connection, resume.generation) != attachment
                && attachment >= tombstone.attachment
                && xxh3_64(session.as_bytes()) == id_hash
                && tombstone.is_continued_by(resume, ack_seq, durable_epoch.epoch, lineage) =>
            {
                tombstone.attachment = attachment;
                let row = Value::encode(&(expiry, &tombstone), &mut Vec::new());
                self.shard.table.write_row(request.actor, RowKey::TOMBSTONE, Some(row));
                let history = Some(lineage.get_current().id);
                let resume = Resume {
                    created,
                    created_generation: Some(tombstone.session.generation),
                    connection: caller.connection,
                    generation,
                    history,
                };
                let ack_seq = tombstone.session.ack_seq;
                vec![EventKind::Attached { next_seq, ack_seq, resume, restored: None }]
            }
            _ if attachment != tombstone.attachment => return false,
            RequestKind::Query { first_seq, count } => {
                tombstone.list_results(first_seq, count as usize)
            }
            RequestKind::Action { seq, .. } if seq < next_seq => tombstone.list_results(seq, 1),
            // A rollback can still bring the actor back.
            _ if self.executor.destructions.contains(request.actor) => return false,
            _ => vec![EventKind::Refused(Refusal::Destroyed { next_seq })],
        };
        let (connection, shard) = (caller.connection, self.shard.id);
        let events = answers.into_iter().map(|kind| SessionEvent { connection, shard, kind });
        self.executor.events.extend(events.map(|event| (caller.gateway, event)));
        true
    }
}

impl Shard {
    /// `tombstone` is from [`Dispatcher::encode_tombstone`].
    pub(in crate::world) fn store_tombstone(&mut self, id: ObjectId, tombstone: &[u8]) {
        let mut row = codec::encode(&(self.summary.tick + TOMBSTONE_LIFETIME_TICKS));
        row.extend_from_slice(tombstone);
        self.table.write_row(id, RowKey::TOMBSTONE, Some(Value::from(&row[..])));
    }

    pub(in crate::world) fn remove_expired_tombstones(&mut self) {
        while let Some(&(expiry, id)) = self.table.indexes.tombstones.first()
            && expiry <= self.summary.tick
        {
            self.table.write_row(id, RowKey::TOMBSTONE, None);
        }
    }
}
