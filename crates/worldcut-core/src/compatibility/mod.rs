//! Whether a build of a game can read a stored world.
//!
//! Each shard records the [`Build`] that last ran it. A server checks the types' layouts and every
//! stored value of a shard that another build ran, so recovery without a patch costs one
//! comparison per shard.

mod candidates;
mod layout;
#[cfg(test)]
mod patch_tests;
mod record;
mod round_trip;
mod sampling;
#[cfg(test)]
mod sampling_tests;
mod signatures;
#[cfg(test)]
mod write_tests;

use std::collections::BTreeMap;
use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};

use serde::{Deserialize, Serialize};
use worldcut_protocol::archive::MessageLog;
use worldcut_protocol::codec;
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::rows::{Body, Envelope, ItemRow, Meta, RowKey, Typed, tag};

pub(crate) use self::layout::Layouts;
pub use self::layout::is_tracing_layout;
pub use self::record::TypeRecord;
pub(crate) use self::record::record_layouts;
pub(crate) use self::round_trip::assert_round_trip;
pub(crate) use self::sampling::{Sampler, TypeTracer};
pub(crate) use self::signatures::Signatures;
use crate::api::{CallRow, Game, IndexCheck, ResourceRow, Result, Stored, TimerRow, TypedExt};
use crate::world::{ContinuationRetry, can_resume_systems};

const AMBIGUOUS_SYSTEMS: &str = "this build cannot tell which systems have run, because it renames \
    several, or because the cut fell between slow closures of one function; rename one system in each \
    patch, or run `up` and `down` with the previous build to get another cut; `add_named_system` \
    prevents this";
const UNKNOWN_ROW: &str = "a later version of the engine wrote this kind of row";

/// Identifies the program that runs a game.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Build {
    /// A hash of the executable and the game's parameters.
    pub program_hash: u64,
    /// A hash of the tags, versions and layouts of the stored types, and of the signatures of the
    /// handlers, and of the executable if a layout needs samples. Two builds can exchange messages
    /// only if it is equal.
    pub type_hash: u64,
}

/// Where a stored value is, which decides the handler that it needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Usage {
    /// The type itself, whether or not a value of it is stored. It counts once for each shard.
    Layout,
    Component,
    Item,
    Timer,
    Continuation,
    Request,
    Reply,
    Resource,
    /// A row of the engine itself. Its tag is a row tag, and not that of a type.
    EngineRow,
    /// The remaining systems of an interrupted tick. It has no tag.
    Systems,
    /// An ordered index that cannot be built from the rows of an object.
    Index,
}

/// The unreadable values of one type, version and usage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Incompatibility {
    pub tag: u32,
    pub version: u16,
    pub usage: Usage,
    /// `None` if the game has no type with `tag`.
    pub type_name: Option<&'static str>,
    pub count: u64,
    /// The object of the first such value, and why that value is unreadable.
    pub object: ObjectId,
    pub cause: String,
}

impl fmt::Display for Incompatibility {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { tag, version, usage, count, object, cause, .. } = self;
        let name = self.type_name.unwrap_or("an unknown type");
        if *usage == Usage::Systems {
            return write!(formatter, "an interrupted tick in zone {}: {cause}", object.get_home());
        }
        if *usage == Usage::EngineRow {
            return write!(formatter, "an engine row with tag {tag} on object {object}: {cause}");
        }
        if *usage == Usage::Layout {
            return write!(
                formatter,
                "{name} (tag {tag}, stored version {version}) changed without a new version: {cause}"
            );
        }
        write!(
            formatter,
            "{name} (tag {tag}, stored version {version}) as {usage:?}, count {count}, first on \
             object {object}: {cause}"
        )
    }
}

/// The result of checking some shards against a game.
#[derive(Clone, Debug, Default)]
pub struct CompatibilityReport {
    pub value_count: u64,
    incompatibilities: BTreeMap<(u32, u16, Usage), Incompatibility>,
}

impl CompatibilityReport {
    /// Decodes or upgrades every value of one shard, and looks up the handlers that they need. The
    /// rows of each object must be in key order. An error means that an engine row is malformed.
    pub fn check_shard<'a>(
        game: &Game,
        rows: impl Iterator<Item = (ObjectId, RowKey, &'a [u8])>,
        in_flight: &MessageLog,
    ) -> Result<Self> {
        let mut checker = Checker {
            game,
            report: Self::default(),
            stored: TypeRecord::default(),
            zone_object: None,
            unanswered: BTreeMap::new(),
        };
        checker.check_rows(rows)?;
        in_flight.iter().try_for_each(|message| checker.check_message(message))?;
        checker.check_record();
        Ok(checker.report)
    }

    pub fn add_report(&mut self, other: Self) {
        self.value_count += other.value_count;
        other.incompatibilities.into_values().for_each(|found| self.add_incompatibility(found));
    }

    pub fn list_incompatibilities(&self) -> impl Iterator<Item = &Incompatibility> {
        self.incompatibilities.values()
    }

    /// Describes the first few incompatibilities, if there are any.
    pub fn describe_failure(&self) -> Option<String> {
        let listed: Vec<_> = self.list_incompatibilities().take(8).map(|i| i.to_string()).collect();
        (!listed.is_empty()).then(|| listed.join("; "))
    }

    fn add_incompatibility(&mut self, found: Incompatibility) {
        let entry = self.incompatibilities.entry((found.tag, found.version, found.usage));
        entry.and_modify(|known| known.count += found.count).or_insert(found);
    }
}

struct Checker<'a> {
    game: &'a Game,
    report: CompatibilityReport,
    stored: TypeRecord,
    /// The object that holds `stored`.
    zone_object: Option<ObjectId>,
    /// The first object and the count of the continuations and requests whose reply is awaited, by
    /// tag, version and usage.
    unanswered: BTreeMap<(u32, u16, Usage), (ObjectId, u64)>,
}

impl Checker<'_> {
    fn check_rows<'a>(
        &mut self,
        rows: impl Iterator<Item = (ObjectId, RowKey, &'a [u8])>,
    ) -> Result<()> {
        // An object's first row sets it.
        let mut kind = "";
        let (mut unfinished_tick, mut system_names, mut build) = (None, None, None);
        let mut indexes = IndexCheck::default();
        for (object, key, row) in rows {
            let (usage, value) = match key.tag {
                tag::META => {
                    kind = codec::decode::<Meta>(row)?.kind;
                    continue;
                }
                tag::BUILD if key == RowKey::LAYOUTS => {
                    (self.stored.layouts, self.zone_object) = (codec::decode(row)?, Some(object));
                    continue;
                }
                tag::BUILD if key == RowKey::SIGNATURES => {
                    self.stored.signatures = codec::decode(row)?;
                    continue;
                }
                tag::BUILD if key == RowKey::SAMPLES => {
                    self.stored.samples = codec::decode(row)?;
                    continue;
                }
                tag::LEGACY if key == RowKey::UNFINISHED_TICK => {
                    unfinished_tick = Some(row);
                    continue;
                }
                tag::LEGACY if key == RowKey::SYSTEM_NAMES => {
                    system_names = Some((object, row));
                    continue;
                }
                tag::BUILD if key == RowKey::BUILD => {
                    build = codec::decode::<Build>(row).ok();
                    continue;
                }
                tag::PARKED | tag::SUSPENDED | tag::JOB => {
                    self.check_message(row)?;
                    continue;
                }
                _ if key.tag == tag::RESOURCE || key == RowKey::NEXT_RESOURCE => {
                    let Some(value) = codec::decode::<ResourceRow>(row)?.value else { continue };
                    (Usage::Resource, value)
                }
                tag::ITEM => (Usage::Item, codec::decode::<ItemRow>(row)?.data),
                tag::TIMER => match codec::decode::<TimerRow>(row)?.message {
                    message if message.tag == ContinuationRetry::TAG => {
                        self.check_retry(object, &message.decode()?);
                        continue;
                    }
                    message => (Usage::Timer, message),
                },
                tag::CALL => match codec::decode::<CallRow>(row)?.continuation {
                    Some(continuation) => {
                        self.count_unanswered(object, Usage::Continuation, continuation);
                        (Usage::Continuation, continuation)
                    }
                    None => continue,
                },
                tag::FIRST_COMPONENT..=tag::LAST_COMPONENT => {
                    indexes.add_row(self.game, object, key, row);
                    let value = Typed::from_row(key.tag - tag::FIRST_COMPONENT, row)?;
                    if let Err(error) = self.game.check_key(value.tag, key.key) {
                        let id = (value.tag, value.version, Usage::Component);
                        self.add_failure(id, (object, 1), error.message.into());
                    }
                    (Usage::Component, value)
                }
                row_tag if !tag::is_known(row_tag) => {
                    self.add_failure(
                        (row_tag, 0, Usage::EngineRow),
                        (object, 1),
                        UNKNOWN_ROW.into(),
                    );
                    continue;
                }
                _ => continue,
            };
            self.check_value(object, Some(kind), usage, value);
        }
        for failure in indexes.list_failures(self.game) {
            let (object, (tag, version)) = (failure.object, failure.index);
            let (usage, cause) = match failure.build_error {
                Some(cause) => (Usage::Index, cause),
                None => (
                    Usage::Layout,
                    format!("`get_key` no longer yields the entries that object {object} has"),
                ),
            };
            self.add_failure((tag, version, usage), (object, 1), cause);
        }
        if let (Some(tick_row), Some((object, names_row))) = (unfinished_tick, system_names)
            && !can_resume_systems(
                self.game,
                [tick_row, names_row],
                build == self.game.get_build(),
            )?
        {
            self.add_failure((u32::MAX, 0, Usage::Systems), (object, 1), AMBIGUOUS_SYSTEMS.into());
        }
        Ok(())
    }

    fn check_retry(&mut self, object: ObjectId, retry: &ContinuationRetry) {
        self.count_unanswered(object, Usage::Continuation, retry.get_continuation());
        self.check_value(object, None, Usage::Continuation, retry.get_continuation());
        if let Ok(value) = retry.get_reply() {
            self.check_value(object, None, Usage::Reply, value);
        }
    }

    fn count_unanswered(&mut self, object: ObjectId, usage: Usage, value: Typed) {
        self.unanswered.entry((value.tag, value.version, usage)).or_insert((object, 0)).1 += 1;
    }

    /// Compares the game's layouts and signatures with those that the shard has recorded.
    fn check_record(&mut self) {
        let Some(zone_object) = self.zone_object else { return };
        let mut current =
            TypeRecord { samples: self.stored.samples.clone(), ..TypeRecord::default() };
        current.add_game(self.game);
        for &(tag, version) in current.layouts.keys() {
            if let Some(cause) = current.find_conflict(&self.stored, (tag, version)) {
                self.add_failure((tag, version, Usage::Layout), (zone_object, 1), cause);
            }
        }
        for (id @ (tag, _, usage), values) in std::mem::take(&mut self.unanswered) {
            let stored = &self.stored.signatures;
            if let Some(cause) = current.signatures.find_reply_conflict(stored, usage, tag) {
                self.add_failure(id, values, cause);
            }
        }
    }

    fn add_failure(
        &mut self,
        (tag, version, usage): (u32, u16, Usage),
        (object, count): (ObjectId, u64),
        cause: String,
    ) {
        let type_name = self.game.types.get(&tag).map(|entry| entry.name);
        let found = Incompatibility { tag, version, usage, type_name, count, object, cause };
        self.report.add_incompatibility(found);
    }

    /// The kind of a message's target is in another shard, so any kind's handler suffices.
    fn check_message(&mut self, message: &[u8]) -> Result<()> {
        let Envelope { to, attached, body, .. } = codec::decode(message)?;
        attached.items.iter().for_each(|(_, data)| self.check_value(to, None, Usage::Item, *data));
        match body {
            Body::Request { message, call, .. } | Body::KeyedRequest { message, call, .. } => {
                if call.is_some() {
                    self.count_unanswered(to, Usage::Request, message);
                }
                self.check_value(to, None, Usage::Request, message);
            }
            Body::Reply { outcome: Ok(value), .. } => {
                self.check_value(to, None, Usage::Reply, value);
            }
            Body::Migration { rows } => {
                self.check_rows(rows.into_iter().map(|(key, row)| (to, key, row.0)))?;
            }
            Body::Reply { .. }
            | Body::Credit
            | Body::Arrival { .. }
            | Body::Tombstone
            | Body::SessionTombstone { .. }
            | Body::Split { .. } => {}
        }
        Ok(())
    }

    fn check_value(&mut self, object: ObjectId, kind: Option<&str>, usage: Usage, value: Typed) {
        self.report.value_count += 1;
        let Err(cause) = self.decode_value(kind, usage, value) else { return };
        self.add_failure((value.tag, value.version, usage), (object, 1), cause);
    }

    fn decode_value(&self, kind: Option<&str>, usage: Usage, value: Typed) -> Result<(), String> {
        let entry = self.game.types.get(&value.tag).ok_or("no registered type has this tag")?;
        // A blob may hold the rows of a retired component, which has had any version.
        if value.version > entry.version && !entry.is_blob() {
            return Err(format!("this build has only version {}", entry.version));
        }
        let decoded = catch_unwind(AssertUnwindSafe(|| {
            (entry.check_value)(value).map(|()| self.game.sampler.observe_value(value))
        }));
        decoded.map_err(|_| "decoding it panicked")?.map_err(|error| error.message)?;
        match usage {
            Usage::Request if self.game.jobs.contains_key(&value.tag) => Ok(()),
            Usage::Timer | Usage::Request if !self.game.has_handler(value.tag, kind) => {
                Err(format!("{} has no handler for it", kind.unwrap_or("the game")))
            }
            Usage::Continuation if !self.game.has_continuation(value.tag) => {
                Err("it is not registered as a continuation".into())
            }
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::codec::Slice;
    use worldcut_protocol::ids::{ItemId, ShardId};
    use worldcut_protocol::rows::AttachedAssets;

    use super::*;
    use crate::api::{Message, Origin, Sender};
    use crate::world::Shard;

    const OBJECT: ObjectId = ObjectId(7);
    const VALUE: Typed = Typed { tag: 1, version: 0, bytes: Slice(&[5]) };

    #[derive(Serialize, Deserialize, Message)]
    #[worldcut(tag = 1, crate = crate::api)]
    struct Original(u8);

    #[derive(Serialize, Deserialize, Message)]
    #[worldcut(tag = 1, crate = crate::api)]
    struct Unversioned(u8, u8);

    fn encode_message(items: Vec<(ItemId, Typed)>, body: Body) -> Vec<u8> {
        let attached = AttachedAssets { items, ..AttachedAssets::default() };
        codec::encode(&Envelope {
            shard: ShardId(0),
            to: OBJECT,
            forwarded_migration_count: None,
            attached,
            body,
            trace: Default::default(),
        })
    }

    /// Checks a shard that has `VALUE` everywhere that a value can be, and counts the failures.
    fn count_failures(register: fn(&mut Game)) -> Vec<(Usage, u64)> {
        let request = || Body::Request { from: OBJECT, call: None, message: VALUE };
        let call =
            CallRow { origin: Origin::Discard, sender: Sender::Timer, continuation: Some(VALUE) };
        let rows = [
            (tag::META, codec::encode(&Meta { kind: "chest", migration_count: 0 })),
            (tag::ITEM, codec::encode(&ItemRow { pocket: 0, data: VALUE })),
            (tag::TIMER, codec::encode(&TimerRow { due: 1, message: VALUE })),
            (tag::CALL, codec::encode(&call)),
            (tag::PARKED, encode_message(Vec::new(), request())),
            (tag::FIRST_COMPONENT + 1, vec![0, 5]),
        ]
        .map(|(tag, row)| (RowKey::new(tag, 0), row));
        let migrating_rows = rows.iter().map(|(key, row)| (*key, Slice(row))).collect();
        let reply = Body::Reply { call_id: 0, from: (OBJECT, ShardId(0)), outcome: Ok(VALUE) };
        let in_flight = [
            encode_message(vec![(ItemId(1), VALUE)], request()),
            encode_message(Vec::new(), reply),
            encode_message(Vec::new(), Body::Migration { rows: migrating_rows }),
        ];
        let mut game = Game::new(serde_json::Value::Null);
        register(&mut game);
        let rows = rows.iter().map(|(key, row)| (OBJECT, *key, &row[..]));
        let report =
            CompatibilityReport::check_shard(&game, rows, &MessageLog::from_iter(in_flight));
        report.unwrap().list_incompatibilities().map(|found| (found.usage, found.count)).collect()
    }

    #[test]
    fn a_missing_or_changed_type_is_found_in_every_usage() {
        use Usage::*;
        let expected =
            [(Component, 2), (Item, 3), (Timer, 2), (Continuation, 2), (Request, 3), (Reply, 1)];
        assert_eq!(count_failures(|_| {}), expected);
        assert_eq!(count_failures(Game::add_type::<Unversioned>), expected);
    }

    #[test]
    fn a_row_of_a_later_engine_is_refused() {
        let rows = [(OBJECT, RowKey::new(tag::FIRST_EXTENDED + 999, 0), &[][..])];
        let game = Game::new(serde_json::Value::Null);
        let report =
            CompatibilityReport::check_shard(&game, rows.into_iter(), &MessageLog::default());
        assert!(report.unwrap().describe_failure().unwrap().ends_with(UNKNOWN_ROW));
    }

    #[test]
    fn a_shard_remembers_the_layout_of_an_earlier_version() {
        #[derive(Serialize, Deserialize, Message)]
        #[worldcut(tag = 1, version = 1, crate = crate::api)]
        struct Versioned(i8);

        #[derive(Serialize, Deserialize, Message)]
        #[worldcut(tag = 1, crate = crate::api)]
        struct Signed(i8);

        let mut shard = Shard::new(ShardId(0));
        let mut install_build = |register: fn(&mut Game)| {
            let mut game = Game::new(serde_json::Value::Null);
            register(&mut game);
            game.set_build(0);
            let rows = shard.table.list_rows().map(|(object, key, row)| (object, key, &row[..]));
            let report =
                CompatibilityReport::check_shard(&game, rows, &MessageLog::default()).unwrap();
            report
                .describe_failure()
                .map_or(Ok(()), Err)
                .inspect(|()| record_layouts(&mut shard, &game))
        };
        assert_eq!(install_build(Game::add_type::<Original>), Ok(()));
        assert_eq!(install_build(Game::add_type::<Versioned>), Ok(()));
        let failure = install_build(Game::add_type::<Signed>).unwrap_err();
        assert!(failure.ends_with("`self` was u8 and is now i8"), "{failure}");
        assert_eq!(install_build(Game::add_type::<Original>), Ok(()));
    }

    #[test]
    fn timers_requests_and_continuations_need_handlers() {
        let expected = [(Usage::Timer, 2), (Usage::Continuation, 2), (Usage::Request, 3)];
        assert_eq!(count_failures(Game::add_type::<Original>), expected);
        let other_kind = |game: &mut Game| game.add_handler("shop", |cx, _: Original| cx.reply(()));
        assert_eq!(count_failures(other_kind), expected[..2]);
        let complete = |game: &mut Game| {
            game.add_handler("chest", |cx, _: Original| cx.reply(()));
            game.add_continuation(|cx, _: Original, _: Result<()>| cx.reply(()));
        };
        assert_eq!(count_failures(complete), []);
    }
}
