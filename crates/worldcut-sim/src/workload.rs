//! Draws the players' random actions.

use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::ids::{ObjectId, ShardId};

use crate::game::{Behavior, Feature, Hop, Operation};
use crate::plan::Plan;
use crate::random::{Random, Stream};

/// The families of [`Operation`]s among which a [`Plan`] weights its choice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OperationKind {
    Pay,
    PayChest,
    Tip,
    Give,
    Loot,
    Consume,
    Wander,
    OpenChest,
    PatchRow,
    Abort,
}

impl OperationKind {
    pub const ALL: [Self; 10] = [
        Self::Pay,
        Self::PayChest,
        Self::Tip,
        Self::Give,
        Self::Loot,
        Self::Consume,
        Self::Wander,
        Self::OpenChest,
        Self::PatchRow,
        Self::Abort,
    ];
}

pub(crate) struct Workload {
    plan: Arc<Plan>,
    random: Random,
}

impl Workload {
    pub fn new(plan: Arc<Plan>) -> Self {
        Self { random: Random::new(plan.seed, Stream::Workload), plan }
    }

    /// Returns a player, its action, and the time until the next action. Half of the actions come
    /// in bursts, so that they are pipelined and meet each other's migrations.
    pub fn draw_action(&mut self, chests: &[ObjectId]) -> (usize, Operation, Duration) {
        let gap_limit = self.random.choose_one(&[Duration::ZERO, self.plan.mean_action_gap * 4]);
        let player = self.random.draw_index(self.plan.player_count);
        (player, self.draw_operation(chests), self.random.draw_duration(gap_limit))
    }

    /// Returns a player, and the shard to which its input migrates it, if any.
    pub fn draw_input(&mut self) -> (usize, Option<ShardId>) {
        let player = self.random.draw_index(self.plan.player_count);
        (player, self.random.draw_bool(0.1).then(|| self.draw_shard()))
    }

    fn draw_operation(&mut self, chests: &[ObjectId]) -> Operation {
        if self.plan.uses_features && self.random.draw_bool(0.5) {
            return Operation::UseFeature(self.draw_feature());
        }
        if self.plan.max_padding_bytes > 0 && self.random.draw_bool(0.5) {
            let byte_count = self.random.draw_index(self.plan.max_padding_bytes);
            return Operation::ResizePadding {
                byte_count: self.random.choose_one(&[0, byte_count]),
            };
        }
        let kind = self.random.choose_weighted(&self.plan.operation_weights);
        let (to, amount) = (self.draw_player(), self.random.draw_between(1, 1_000));
        let delay_ticks = self.random.draw_between(0, 4);
        match kind.unwrap_or(OperationKind::Pay) {
            OperationKind::Pay => {
                let hop_count = self.random.choose_one(&[1, 1, 2, 4]);
                Operation::Pay { route: (0..hop_count).map(|_| self.draw_hop()).collect(), amount }
            }
            OperationKind::PayChest => {
                // The newest chests may still exist. The fallback never did.
                let chest = chests.iter().nth_back(self.random.draw_index(3)).copied();
                let chest = chest.unwrap_or(ObjectId::from_genesis(self.draw_shard(), 999));
                Operation::Pay { route: vec![Hop::new(chest)], amount }
            }
            OperationKind::Tip => {
                Operation::Tip { to, amount, delay_ticks, is_credit: self.random.draw_bool(0.5) }
            }
            OperationKind::Give => Operation::Give { to },
            OperationKind::Loot => Operation::Loot { amount },
            OperationKind::Consume => Operation::Consume { amount },
            OperationKind::Wander => {
                let (away, back) = (self.draw_shard(), self.draw_shard());
                let step_count = self.random.choose_one(&[1, 2, 3, 6]);
                Operation::Wander {
                    shards: [away, back].into_iter().cycle().take(step_count).collect(),
                }
            }
            OperationKind::OpenChest => Operation::OpenChest {
                amount,
                shard: self.draw_shard(),
                lifetime_ticks: delay_ticks,
            },
            OperationKind::PatchRow => Operation::PatchRow {
                offset: self.random.draw_index(self.plan.canvas_bytes),
                length: self.random.choose_one(&[1, 8, 100]),
            },
            OperationKind::Abort => Operation::Abort {
                to,
                shard: self.draw_shard(),
                is_panic: self.random.draw_bool(0.5),
            },
        }
    }

    fn draw_feature(&mut self) -> Feature {
        let next_shard = self.random.draw_bool(0.5).then(|| self.draw_shard());
        match self.random.draw_index(12) {
            0..2 => {
                let lifetime_ticks = self.random.draw_between(0, 8);
                Feature::OpenCave { guest: self.draw_player(), lifetime_ticks }
            }
            2 => Feature::LeaveCave,
            3..7 => {
                let name = self.random.choose_one(&["", "red"]).into();
                Feature::JoinGuild { name, next_shard, disbands: self.random.draw_bool(0.2) }
            }
            7..9 => Feature::SetAlarm { delay_ms: self.random.choose_one(&[0, 40, 900]) },
            9..11 => Feature::RunJob { next_shard },
            _ => Feature::ReplaceResource,
        }
    }

    fn draw_hop(&mut self) -> Hop {
        let behaviors = [
            (Behavior::Serve, 9),
            (Behavior::Refund, 1),
            (Behavior::Fail, 1),
            (Behavior::Panic, 1),
        ];
        Hop {
            object: self.draw_player(),
            behavior: self.random.choose_weighted(&behaviors).expect("the weights are positive"),
            next_shard: self.random.draw_bool(0.3).then(|| self.draw_shard()),
        }
    }

    fn draw_player(&mut self) -> ObjectId {
        self.plan.get_player(self.random.draw_index(self.plan.count_player_objects()))
    }

    fn draw_shard(&mut self) -> ShardId {
        ShardId(self.random.draw_index(self.plan.get_map().get_shard_count()) as u16)
    }
}
