//! Tests of the game API and the world, on a [`TestWorld`].

mod basics;
mod calls;
mod clients;
mod commands;
mod continents;
mod creation;
mod crowds;
mod discarded_errors;
mod exchanges;
mod feeds;
mod indexes;
mod jobs;
mod keys;
mod large_objects;
mod metrics;
mod mirrors;
mod misuse;
mod presence;
mod pushed_events;
mod quarantines;
mod rate_limits;
mod repair_plans;
mod residency;
mod resources;
mod serializers;
mod sessions;
mod space_ticks;
mod spaces;
mod splits;
mod ticks;
mod transfers;
mod unique_ids;
mod views;
mod wall_clock;

use std::collections::BTreeMap;

use rand::RngExt;
use serde_json::Value as Json;
use worldcut_protocol::envelope::peek_shard;
use worldcut_protocol::ids::{Currency, ItemId, NodeId, ObjectId, Role, ShardId};
use worldcut_protocol::quarantine::HandlerId;
use worldcut_protocol::topology::WorldMap;

use crate::api::{Component, Context, Game, Message, Pocket, Result};
use crate::testing::{ActionId, ActionState, Principal, TestWorld};
use crate::world::{Dispatcher, TickProgress};
