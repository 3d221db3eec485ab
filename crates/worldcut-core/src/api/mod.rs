//! The game API: what a studio's code sees of the engine.
//!
//! A game registers handlers on a [`Game`]. Each handler runs on one object, through a
//! [`Context`], and is atomic: if it returns an error or panics, none of its effects happen.

mod assets;
mod builtin;
mod context;
mod credits;
mod error;
mod game;
mod handlers;
mod inputs;
mod jobs;
mod keys;
mod lifecycle;
mod messages;
mod metrics;
mod ordered;
mod output;
mod positions;
mod presence;
mod progress;
mod refunds;
pub(crate) mod repair;
mod residency;
mod resources;
mod spaces;
mod stored;
mod subscriptions;
mod systems;
mod time;
mod types;
mod view_names;
mod visibility;
mod zone;

pub(crate) use assets::{ATTACHED_POCKET, MAIN_POCKET};
pub use assets::{Asset, MAX_ESCROW_KEY, Pocket};
pub use context::{Context, MAX_OBJECT_BYTES, Sender};
pub use credits::Credit;
pub(crate) use error::check_size;
pub use error::{Error, GameError, Result};
pub use game::{Game, ZONE_KIND};
pub use jobs::{JOB_TIMEOUT, MAX_PENDING_JOB_BYTES, MAX_PENDING_JOBS, get_running_job};
pub(crate) use jobs::{JobOutput, decode_job_handler};
pub use keys::{Address, MAX_KEY_BYTES, ObjectKey};
pub use lifecycle::FirstMessageFailed;
pub(crate) use messages::{CallRow, Origin, TimerRow};
pub use messages::{MAX_MESSAGE_BYTES, MAX_RESULT_BYTES, MAX_SENT_BYTES, Outcome, Step, TimerId};
pub use metrics::{CounterId, GaugeId, MAX_METRICS};
pub(crate) use metrics::{CounterValues, GaugeValues};
pub(crate) use ordered::{IndexBuilds, IndexCheck};
pub use ordered::{IndexKey, IndexReader, IndexRows, MAX_INDEX_KEY_BYTES, OrderedIndex};
pub(crate) use output::PushState;
pub(crate) use output::check_json;
pub use output::{MAX_EVENT_BYTES, MAX_OUTBOX_BYTES};
pub use positions::MAX_VIEW_RADIUS;
pub use presence::{ClientConnected, ClientDisconnected};
pub(crate) use progress::Progress;
pub use repair::planned::{
    ApplyRepairs, PlannedChange, PlannedRepair, Recreation, RepairOutcome, RepairOutcomes,
    RepairRecord,
};
pub use repair::{ComponentRepair, REPAIR_REASON, Repair, RepairObject};
pub(crate) use resources::ResourceRow;
pub use resources::{MAX_RESOURCE_BYTES, MAX_TOTAL_RESOURCE_BYTES};
pub use spaces::{
    CELL_KIND, MAX_CONTINENT_CELLS, MAX_CONTINENT_MEMBERS, MAX_SPACE_MEMBERS, MAX_SPACE_SIZE,
    MemberLeft, Space, SpaceClosing, SpaceOptions,
};
pub(crate) use spaces::{
    CellRow, Dimensions, HEIGHT_TAG, Membership, Point, SpaceSystem, find_height_row,
    find_space_row,
};
pub use stored::{Blob, Component, Key, MAX_TAG, Message, Stored, decode_stored};
pub(crate) use stored::{TypedExt, shorten_type_name};
pub use subscriptions::Target;
pub(crate) use subscriptions::{Source, SourceKind};
pub(crate) use time::{FIRST_WALL_CLOCK_DUE, get_wall_clock_due};
pub(crate) use visibility::ViewPolicy;
pub use visibility::{Candidate, Observer};
pub use worldcut_derive::{Component, GameError, Message, Stored};
pub use worldcut_protocol::ids::{Currency, ItemId, ObjectId, ShardId, Tick, UniqueId};
pub use worldcut_protocol::topology::{BORDER_HYSTERESIS, Position, WorldMap, ZONE_SIZE};
pub use zone::Zone;
