//! Every kind of row that the engine stores. No other file assigns a tag or a fixed key.
//!
//! | Tags | Rows |
//! |---|---|
//! | 0 to 15 | The engine's. All are taken. |
//! | [`tag::FIRST_COMPONENT`] to [`tag::LAST_COMPONENT`] | The game's components and blobs |
//! | From [`tag::FIRST_EXTENDED`] | The engine's |
//!
//! A new kind of row takes the next extended tag. An engine refuses to run a shard that has a tag
//! which it does not know, so it cannot ignore a later engine's state. No number is ever reused.

use super::RowKey;

/// Declares the engine's tags, and `ENGINE_TAGS`, which lists them.
macro_rules! define_tags {
    ($($(#[$doc:meta])* $name:ident = $tag:expr;)*) => {
        $($(#[$doc])* pub const $name: u32 = $tag;)*
        pub(super) const ENGINE_TAGS: &[u32] = &[$($name),*];
    };
}

/// Declares the constants of [`RowKey`], and `FIXED_KEYS`, which lists them.
macro_rules! define_keys {
    ($($(#[$doc:meta])* $name:ident = ($tag:ident, $key:expr);)*) => {
        impl RowKey {
            $($(#[$doc])* pub const $name: Self = Self::new(tag::$tag, $key);)*
        }
        #[cfg(test)]
        const FIXED_KEYS: &[RowKey] = &[$(RowKey::$name),*];
    };
}

/// Row tags, with the key and the value of each. [`RowKey`] has the rows whose key is fixed.
pub mod tag {
    /// The row tag of the game's type 0.
    pub const FIRST_COMPONENT: u32 = 16;
    /// The row tag of the game's highest possible type.
    pub const LAST_COMPONENT: u32 = FIRST_COMPONENT + (1 << 20) - 1;
    /// The first of the engine's tags that follow the components.
    pub const FIRST_EXTENDED: u32 = 0x11_0000;

    define_tags! {
        /// A fixed key.
        META = 0;
        /// Key: [`crate::rows::pack_balance_key`]. Value: a nonzero `u64` amount.
        BALANCE = 1;
        /// Key: the item's id. Value: [`crate::rows::ItemRow`].
        ITEM = 2;
        /// Fixed keys.
        POSITION = 3;
        /// A fixed key.
        TICKING = 4;
        /// Key: the timer's id. Value: its due tick and its message.
        TIMER = 5;
        /// Key: the id of an unanswered call. Value: its continuation, and who awaits the result.
        CALL = 6;
        /// Key: a session's number, from 1. Value: that session's state.
        SESSIONS = 7;
        /// Key: a session's number and a sequence number. Value: an action's state or result.
        /// Operators' commands have the keys above 2^63.
        ACTION = 8;
        /// Fixed keys, of unrelated rows from before the extended tags. Add no further one.
        LEGACY = 9;
        /// In the home shard of an object that is in transit. Key: an internal id. Value: an
        /// [`crate::rows::Envelope`] that waits for the object's arrival.
        PARKED = 10;
        /// In a zone object. Key: the event's id. Value: an event for the studio's back end.
        EVENT = 11;
        /// A fixed key.
        ESCROW_COUNT = 12;
        /// Fixed keys, in a zone object.
        BUILD = 13;
        /// In every zone object. Key: a zone that was ever split. Value: its [`crate::split::Split`].
        SPLIT = 14;
        /// In a zone object. Key: a unique id. Value: the record of an operator's component repair.
        REPAIR = 15;
        /// Key: a handler's tag in the high 32 bits, and a sequence number. Value: a
        /// [`crate::rows::Envelope`] for this object, which waits until that handler can run.
        SUSPENDED = FIRST_EXTENDED;
        /// A fixed key.
        FIRST_MESSAGE = FIRST_EXTENDED + 1;
        /// Fixed keys, of a space and of its members.
        SPACE = FIRST_EXTENDED + 16;
        /// In a space. Key: a member's id. Value: the number of its admissions that have not ended.
        SPACE_MEMBER = FIRST_EXTENDED + 17;
        /// A fixed key.
        OBJECT_KEY = FIRST_EXTENDED + 18;
        /// In a zone object. Key: an internal id. Value: the [`crate::rows::Envelope`] of a job's input.
        JOB = FIRST_EXTENDED + 19;
        /// A fixed key.
        EVENT_SUBSCRIBER = FIRST_EXTENDED + 20;
        /// In a zone object. Key: the tag of a resource. Value: its revision and its current value.
        RESOURCE = FIRST_EXTENDED + 21;
        /// Fixed keys, in a zone object, during the replacement of a resource.
        REPLACEMENT = FIRST_EXTENDED + 22;
        /// A fixed key, or the number of an earlier session.
        INPUT = FIRST_EXTENDED + 23;
        /// Key: the hash of an action's name. Value: the world time, in microseconds, at which the
        /// actor's earlier actions no longer count for its rate limit.
        ACTION_RATE = FIRST_EXTENDED + 24;
        /// Fixed keys, of a continent, its cells and its members.
        CONTINENT = FIRST_EXTENDED + 25;
        /// In a zone object. Key: the hash of a patch step's name. Value: the tick in which it ran.
        PATCH_STEP = FIRST_EXTENDED + 32;
        /// Key: the id of a planned repair. Value: its operator, ticket, time and description.
        APPLIED_REPAIR = FIRST_EXTENDED + 40;
        /// In the zone object of shard 0. Key: an item's id. Value: the epoch of its last recreation.
        RECREATED_ITEM = FIRST_EXTENDED + 41;
    }

    /// Returns whether `tag` is that of a component, or of a row that this engine knows.
    pub fn is_known(tag: u32) -> bool {
        tag <= LAST_COMPONENT || ENGINE_TAGS.contains(&tag)
    }
}

define_keys! {
    /// [`super::Meta`]. An object exists in the shard that has this row.
    META = (META, 0);
    /// The balance of [`crate::ids::Currency::GOLD`] in the main pocket.
    GOLD = (BALANCE, 0);
    /// The object's position.
    POSITION = (POSITION, 0);
    /// The object's zone, if that is not the zone of its shard.
    OFFLOADED_ZONE = (POSITION, 1);
    /// Empty. The tick handler of the object's kind runs in every tick.
    TICKING = (TICKING, 0);
    /// An actor's newest connection.
    CONNECTION = (SESSIONS, 0);
    /// The newest epoch of any evicted result of an operator's command.
    COMMAND_EVICTION = (ACTION, 1 << 63);
    /// In the home shard of an object that is elsewhere: its last reported location.
    LOCATION = (LEGACY, 0);
    /// In an object that has just migrated: its source, and the last tick that it had there.
    ARRIVAL = (LEGACY, 1);
    /// The last tick of an object's tick handler, while that is behind its shard.
    HANDLED_TICK = (LEGACY, 2);
    /// In the home shard of a destroyed actor: an expiry tick, and its unacknowledged results.
    TOMBSTONE = (LEGACY, 3);
    /// In a zone object: the rest of the tick that the snapshot's cut interrupted.
    UNFINISHED_TICK = (LEGACY, 4);
    /// In an actor that has migrated: the number of connection checks that its gateway has not answered.
    CHECK_COUNT = (LEGACY, 8);
    /// The id of the connection that the open one continues, after a move between gateways.
    MOVED_FROM = (LEGACY, 9);
    /// In a zone object: the number of ticks that were skipped before the current one, unless it is 0.
    SKIPPED_TICKS = (LEGACY, 20);
    /// In a zone object whose unfinished tick has systems left: the tick, and a hash of each system's name.
    SYSTEM_NAMES = (LEGACY, 21);
    /// The number of escrow pockets that the object has created.
    ESCROW_COUNT = (ESCROW_COUNT, 0);
    /// The build that last ran the shard.
    BUILD = (BUILD, 0);
    /// The layout of every type and version that the shard has run.
    LAYOUTS = (BUILD, 1);
    /// The types of the handlers' replies, and of the components' keys.
    SIGNATURES = (BUILD, 2);
    /// The sample values from which layouts were traced, if any were needed.
    SAMPLES = (BUILD, 3);
    /// The radius with which the game refreshes the shard's views, if it does.
    VIEW_RADIUS = (BUILD, 4);
    /// In a new object that has not handled its first message: its creator, and that message's tag.
    FIRST_MESSAGE = (FIRST_MESSAGE, 0);
    /// In a space: its dimensions, its number of members, and whether it is closing.
    SPACE = (SPACE, 0);
    /// In a member of a space: that space's id, kind and dimensions.
    MEMBERSHIP = (SPACE, 1);
    /// In a member of a space: what becomes of it when it leaves.
    SPACE_EXIT = (SPACE, 2);
    /// In a member of a space, which has no [`RowKey::POSITION`]: its position, and its height if the space has one.
    SPACE_POSITION = (SPACE, 3);
    /// In a space that was ever paused, and its cells: the number of changes, and whether it is paused.
    SPACE_PAUSE = (SPACE, 4);
    /// In a keyed object, and in its home shard while it is elsewhere: its kind and its key.
    OBJECT_KEY = (OBJECT_KEY, 0);
    /// In a zone object: the actor to which its outbox is pushed.
    EVENT_SUBSCRIBER = (EVENT_SUBSCRIBER, 0);
    /// The next revision and value of a resource.
    NEXT_RESOURCE = (REPLACEMENT, 0);
    /// The epoch from which that value applies, and whether that is decided.
    RESOURCE_ACTIVATION = (REPLACEMENT, 1);
    /// In the zone object of shard 0: the progress of the replacement.
    RESOURCE_COORDINATOR = (REPLACEMENT, 2);
    /// In an actor: the numbers of the session and of the input that it has applied last.
    INPUT = (INPUT, 0);
    /// In a space that is a continent: the layout of its cells, and their objects.
    CONTINENT = (CONTINENT, 0);
    /// In a cell object: its continent's id, kind and dimensions, and a copy of that layout.
    CELL = (CONTINENT, 1);
    /// In a member of a continent: the cell object that has recorded it, unless the continent has.
    RECORDING_CELL = (CONTINENT, 2);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_two_kinds_of_rows_share_a_tag_or_a_key() {
        assert!(tag::ENGINE_TAGS.is_sorted_by(|a, b| a < b));
        assert!(FIXED_KEYS.is_sorted_by(|a, b| a < b));
        let component_tags = tag::FIRST_COMPONENT..=tag::LAST_COMPONENT;
        assert!(!tag::ENGINE_TAGS.iter().any(|tag| component_tags.contains(tag)));
    }

    #[test]
    fn the_keys_of_released_formats_keep_their_numbers() {
        assert_eq!(tag::ENGINE_TAGS[..16], Vec::from_iter(0..16));
        for (RowKey { tag, key }, expected) in [
            (RowKey::LOCATION, (9, 0)),
            (RowKey::ARRIVAL, (9, 1)),
            (RowKey::HANDLED_TICK, (9, 2)),
            (RowKey::TOMBSTONE, (9, 3)),
            (RowKey::UNFINISHED_TICK, (9, 4)),
            (RowKey::CHECK_COUNT, (9, 8)),
            (RowKey::MOVED_FROM, (9, 9)),
            (RowKey::SKIPPED_TICKS, (9, 20)),
            (RowKey::SYSTEM_NAMES, (9, 21)),
            (RowKey::BUILD, (13, 0)),
            (RowKey::LAYOUTS, (13, 1)),
            (RowKey::SIGNATURES, (13, 2)),
            (RowKey::SAMPLES, (13, 3)),
        ] {
            assert_eq!((tag, key), expected);
        }
    }
}
