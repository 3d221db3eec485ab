//! A small game that is written to find bugs, not to be played.
//!
//! Every handler that runs for an action leaves a `Receipt` in its object, so a snapshot shows
//! by itself which steps of which actions it holds. Every result lists the assets that the action
//! moved, so the results alone predict each player's final balance.

mod builds;
mod features;
mod handlers;
mod subscriptions;
mod work;

pub use builds::Build;
pub use features::Feature;
pub(crate) use features::{CAVE_KIND, Contradiction, PendingAlarm};
pub(crate) use handlers::build_game;
use serde::{Deserialize, Serialize};
pub(crate) use subscriptions::{BEAT_OBJECT, Beat, LastInput};
pub use work::Work;
pub(crate) use work::WorkClock;
use worldcut_client::Json;
use worldcut_core::api::{Blob, ItemId, ObjectId, ShardId};
use worldcut_derive::{Component, Message, Stored};

/// Numbers the actions of all players. Only those that never started are sent again, so each runs at
/// most once.
pub type ActionIndex = usize;

pub(crate) const INITIAL_GOLD: i64 = 1_000_000;
pub(crate) const PLAYER_KIND: &str = "player";
pub(crate) const CHEST_KIND: &str = "chest";
/// The step of the continuation that produces the result of an action that made a call.
pub(crate) const FINAL_STEP: u8 = 31;
/// The tag of the continuation of every payment.
pub const CONTINUATION_TAG: u32 = 7;
/// The tag of a chest's first message.
pub const FIRST_MESSAGE_TAG: u32 = 8;

/// What a player can do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Operation {
    /// Passes gold along `route` by nested calls. It stays with the last hop that does not fail.
    Pay { route: Vec<Hop>, amount: u64 },
    /// Passes one of the player's items to `to`.
    Give { to: ObjectId },
    /// Escrows gold, which a timer then pays to `to` by a credit or a one-way request.
    Tip { to: ObjectId, amount: u64, delay_ticks: u64, is_credit: bool },
    /// Mints gold and an item.
    Loot { amount: u64 },
    /// Destroys gold and an item.
    Consume { amount: u64 },
    /// Migrates to each shard in turn, by calls to itself that must follow it.
    Wander { shards: Vec<ShardId> },
    /// Creates and funds a chest. It migrates between its home and `shard` on every tick, until it
    /// pays its owner and destroys itself. A first message initializes it if `amount` is even, and
    /// otherwise its creator does.
    OpenChest { amount: u64, shard: ShardId, lifetime_ticks: u64 },
    /// Patches the player's large row.
    PatchRow { offset: usize, length: usize },
    /// Mints, pays, creates an object and migrates, and then fails.
    Abort { to: ObjectId, shard: ShardId, is_panic: bool },
    /// Takes simulated time, at once or in later handlers.
    Work(Work),
    /// Replaces the player's large row with bytes that do not compress.
    RewriteRow,
    /// Writes a cold component that [`Build::Original`] cannot read.
    WriteMark,
    /// Needs [`crate::Plan::uses_features`].
    UseFeature(Feature),
    /// Replaces a cold row that only takes memory. Needs [`crate::Plan::max_padding_bytes`].
    ResizePadding { byte_count: usize },
}

/// One object on the route of a payment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Hop {
    pub object: ObjectId,
    pub behavior: Behavior,
    /// The object migrates there in the same handler.
    pub next_shard: Option<ShardId>,
}

impl Hop {
    pub fn new(object: ObjectId) -> Self {
        Self { object, behavior: Behavior::Serve, next_shard: None }
    }
}

/// How a hop's handler ends, after it has done its work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Behavior {
    Serve,
    Fail,
    Panic,
    /// Commits, returns the payment, and replies with an error.
    Refund,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(crate = worldcut_core::api, tag = 1, reply = Effect)]
struct Action {
    index: ActionIndex,
    operation: Operation,
}

impl Operation {
    pub(crate) fn encode_action(self, index: ActionIndex) -> Json {
        serde_json::json!({ "kind": "run", "index": index, "operation": self }).into()
    }
}

/// Returns the `index` of [`Operation::encode_action`].
pub(crate) fn decode_action_index(json: &Json) -> ActionIndex {
    serde_json::from_str::<Action>(json.as_str()).expect("the simulator has encoded it").index
}

/// The result of a successful action.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Stored)]
#[worldcut(crate = worldcut_core::api, tag = 2)]
pub struct Effect {
    /// What the players gain, once the action's timers have run too.
    pub changes: Vec<Change>,
    /// The changes were minted or destroyed, not moved.
    pub is_issuance: bool,
    /// Steps from 0 to this one ran before the result.
    pub last_step: u8,
    pub new_id: Option<NewId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Gold(ObjectId, i64),
    Item(ObjectId, ItemId, i64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum NewId {
    Object(ObjectId),
    Item(ItemId),
}

/// One step of one action.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Stage {
    pub action: ActionIndex,
    pub step: u8,
}

impl Stage {
    pub fn to_key(self) -> u64 {
        (self.action as u64) << u8::BITS | u64::from(self.step)
    }

    pub fn from_key(key: u64) -> Self {
        Self { action: (key >> u8::BITS) as usize, step: key as u8 }
    }
}

/// Records, under [`Stage::to_key`], that a step ran on this object.
#[derive(Serialize, Deserialize, Component)]
#[worldcut(crate = worldcut_core::api, tag = 3, key = u64)]
pub(crate) struct Receipt {
    pub run_count: u32,
    /// Present in the step that finished the action.
    pub effect: Option<Effect>,
    /// The [`LastStage`] of each player whose replica the step could read.
    pub seen_stages: Vec<Stage>,
}

/// The number of an object's [`Receipt`]s. A step that runs on missing or outdated rows miscounts.
#[derive(Serialize, Deserialize, Component)]
#[worldcut(crate = worldcut_core::api, tag = 21)]
pub(crate) struct ReceiptCount(pub u32);

/// The newest step that ran on a player. Replicas carry it to other servers.
#[derive(Serialize, Deserialize, Component)]
#[worldcut(crate = worldcut_core::api, tag = 20, visible)]
pub(crate) struct LastStage(pub Stage);

/// The request or timer that runs a later step of an action.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(crate = worldcut_core::api, tag = 4, reply = Effect)]
pub(crate) struct Visit {
    pub stage: Stage,
    task: handlers::Task,
}

/// A large row that is only ever patched.
pub(crate) struct Canvas;

impl Blob for Canvas {
    const TAG: u32 = 5;
}

/// The row of [`Operation::ResizePadding`].
pub(crate) struct Padding;

impl Blob for Padding {
    const TAG: u32 = 22;
}

/// The hash of the [`Canvas`], written by the handler that patched it.
#[derive(Serialize, Deserialize, Component)]
#[worldcut(crate = worldcut_core::api, tag = 6)]
pub(crate) struct CanvasDigest(pub u64);

pub(crate) fn hash_canvas(bytes: &[u8]) -> u64 {
    std::hash::BuildHasher::hash_one(&foldhash::fast::FixedState::default(), bytes)
}
