//! Everything that a seed chooses before the run starts.

use std::time::Duration;

use worldcut_protocol::defect::{Defect, Defects};
use worldcut_protocol::ids::{ObjectId, ShardId};
use worldcut_protocol::settings::{Settings, SnapshotSettings, TransportMode};
use worldcut_protocol::topology::{Machine, Topology, WorldMap};

use crate::cluster::CpuCosts;
use crate::disasters::Disaster;
use crate::faults::FaultKind;
use crate::network::NetworkProfile;
use crate::random::{Latency, Random, Stream};
use crate::simulation::LIVENESS_TIMEOUT;
use crate::workload::OperationKind;

const MAX_CLOCK_SKEW_MS: u64 = 10_000;

/// The cluster, workload and fault mix of one run.
#[derive(Clone, Debug)]
pub struct Plan {
    pub seed: u64,
    pub machine_count: u32,
    pub machines_per_rack: u32,
    pub server_count: u32,
    pub shards_per_server: u32,
    pub player_count: usize,
    /// The size of the row that `patch_row` actions patch in each player.
    pub canvas_bytes: usize,
    /// Whether replicas cross borders and clients get updates. That traffic forces cuts too.
    pub has_views: bool,
    /// The first build of the servers. Without one, they check no stored value.
    pub build: Option<crate::game::Build>,
    /// Whether each player sends inputs, and subscribes to its assets, a topic and another player's rows.
    /// Inputs must run in order, messages arrive once, and all rows end as in the last snapshot.
    pub has_subscriptions: bool,
    /// The messages that each shard sends to other shards on every tick, without any action.
    pub credits_per_tick: u32,
    /// If the game allows lazy loading, how long each shard has only the cold rows of its misses.
    pub stream_delay: Option<Duration>,
    /// The size of the chunks in which stores send rows, unless it is the default.
    pub row_chunk_bytes: Option<u64>,
    /// Unless it is 0, half of the actions resize a cold row of their player, to at most this size.
    pub max_padding_bytes: usize,
    pub settings: Settings,
    pub defects: Defects,
    pub network: NetworkProfile,
    pub jobs: Latency,
    /// The most by which the wall clocks of two managers differ.
    pub max_clock_skew_ms: u64,
    /// The rate at which each store's disk writes, if that is limited.
    pub store_bytes_per_s: Option<u64>,
    /// The cores of each machine, from which routers derive their periods. Each thread has its own.
    pub core_count: usize,
    /// Whether `core_count` and the size of the cluster also bound the rate of cuts.
    pub limits_cut_rate: bool,
    pub costs: CpuCosts,
    /// How many players each one counts as when a gateway decides whether to hold results.
    pub gateway_load_factor: u32,
    /// How long actions and faults go on after the first snapshot.
    pub load_duration: Duration,
    pub mean_action_gap: Duration,
    pub operation_weights: Vec<(OperationKind, u32)>,
    /// Half of the actions are instead a [`crate::game::Feature`].
    pub uses_features: bool,
    pub mean_fault_gap: Duration,
    pub fault_weights: Vec<(FaultKind, u32)>,
    /// Whether faults also strike while the world is being created.
    pub has_early_faults: bool,
    /// Whether a machine is lost for good, once the cluster has recovered from the other faults.
    pub loses_a_machine: bool,
    /// See [`Self::with_machine_losses`]. Only then does the leader add standbys.
    pub has_machine_losses: bool,
    /// The random faults start after each of those losses, and the managers may then never block.
    pub has_faults_only_after_losses: bool,
    /// After the first load has finished, zones are split and merged under more load and faults.
    pub has_splits: bool,
    /// These follow one after the other, each once the cluster has recovered from the last.
    pub disasters: Vec<Disaster>,
    /// Whether the trace hash covers the contents of messages, which costs their encoding.
    pub hashes_messages: bool,
}

const fn milliseconds(count: u64) -> Duration {
    Duration::from_millis(count)
}

impl Plan {
    /// Returns three machines and three servers under a mixed load, with direct connections and no
    /// faults. Directed scenarios start from it.
    pub fn without_faults(seed: u64) -> Self {
        Self {
            seed,
            machine_count: 3,
            machines_per_rack: 1,
            server_count: 3,
            shards_per_server: 1,
            player_count: 4,
            canvas_bytes: 600,
            has_views: true,
            build: None,
            has_subscriptions: false,
            credits_per_tick: 0,
            stream_delay: None,
            row_chunk_bytes: None,
            max_padding_bytes: 0,
            settings: build_direct_settings(),
            defects: Defects::default(),
            network: NetworkProfile::RELIABLE,
            jobs: Latency::without_outliers(milliseconds(1)),
            max_clock_skew_ms: MAX_CLOCK_SKEW_MS,
            store_bytes_per_s: None,
            core_count: 4,
            limits_cut_rate: false,
            costs: CpuCosts::default(),
            gateway_load_factor: 1,
            load_duration: milliseconds(1_000),
            mean_action_gap: milliseconds(10),
            operation_weights: OperationKind::ALL.map(|kind| (kind, 1)).into(),
            uses_features: false,
            mean_fault_gap: milliseconds(200),
            fault_weights: Vec::new(),
            has_early_faults: false,
            loses_a_machine: false,
            has_machine_losses: false,
            has_faults_only_after_losses: false,
            has_splits: false,
            disasters: Vec::new(),
            hashes_messages: false,
        }
    }

    /// Returns the plan that `seed` stands for. Most runs are small and short: they cost less,
    /// and their few nodes and objects collide more often.
    pub fn from_seed(seed: u64) -> Self {
        let mut plan = Self::from_seed_with_periodic_cuts(seed);
        let random = &mut Random::new(!seed, Stream::StoragePlan);
        if random.draw_bool(0.2) {
            plan.settings.snapshot = SnapshotSettings::default();
        }
        if random.draw_bool(0.3) {
            plan.gateway_load_factor = 10_000;
            plan.settings.gateway.max_linger_us = random.choose_one(&[5_000, 10_000, 50_000]);
        }
        plan.draw_memory_oscillation()
    }

    /// Like [`Self::from_seed`], without cuts on demand and held results.
    pub fn from_seed_with_periodic_cuts(seed: u64) -> Self {
        let random = &mut Random::new(seed, Stream::Plan);
        let load_limit_ms = random.choose_weighted(&[(500, 70), (1_500, 26), (6_000, 4)]);
        let load_limit = milliseconds(load_limit_ms.expect("the weights are positive"));
        let load_duration = load_limit / 4 + random.draw_duration(load_limit * 3 / 4);
        // Two of the largest rows make a layer of several blocks, and a fetch of several chunks.
        let canvas_bytes =
            random.choose_weighted(&[(64, 400), (600, 500), (5_000, 99), (600_000, 1)]);
        let plan = Self {
            seed,
            machine_count: random.choose_one(&[2, 3, 3, 3, 4, 4, 5]),
            machines_per_rack: 1,
            server_count: random.choose_one(&[2, 2, 2, 3, 3, 3, 4, 5, 6]),
            shards_per_server: random.choose_one(&[1, 1, 1, 2, 2, 3]),
            player_count: random.choose_one(&[2, 3, 4, 6]),
            canvas_bytes: canvas_bytes.expect("the weights are positive"),
            has_views: random.draw_bool(0.3),
            build: None,
            has_subscriptions: false,
            credits_per_tick: 0,
            stream_delay: None,
            row_chunk_bytes: None,
            max_padding_bytes: 0,
            settings: draw_settings(random),
            defects: Defects::default(),
            network: draw_network(random),
            jobs: draw_latency(random),
            max_clock_skew_ms: MAX_CLOCK_SKEW_MS,
            store_bytes_per_s: None,
            core_count: 4,
            limits_cut_rate: false,
            costs: CpuCosts::default(),
            gateway_load_factor: 1,
            load_duration,
            mean_action_gap: load_duration / random.choose_one(&[10, 20, 40, 100]),
            operation_weights: draw_weights(&OperationKind::ALL, 0.7, random),
            uses_features: false,
            mean_fault_gap: load_duration / random.choose_one(&[2, 4, 8, 16]),
            fault_weights: draw_weights(&FaultKind::GENERAL, 0.4, random),
            has_early_faults: random.draw_bool(0.1),
            loses_a_machine: random.draw_bool(0.05),
            has_machine_losses: false,
            has_faults_only_after_losses: false,
            has_splits: random.draw_bool(0.05),
            disasters: draw_disasters(random),
            hashes_messages: false,
        };
        let plan = if random.draw_bool(0.3) { plan.draw_routers(random) } else { plan };
        plan.draw_storage_faults().draw_stream_delay().draw_resident_limit()
    }

    fn draw_stream_delay(self) -> Self {
        let random = &mut Random::new(!self.seed, Stream::Plan);
        let delay_ms =
            random.choose_one(&[None, None, Some(0), Some(100), Some(1_000), Some(3_000)]);
        Self { stream_delay: delay_ms.map(milliseconds), ..self }
    }

    fn draw_storage_faults(mut self) -> Self {
        let random = &mut Random::new(self.seed, Stream::StoragePlan);
        if random.draw_bool(0.4) {
            self.fault_weights.extend(draw_weights(&FaultKind::STORAGE, 0.6, random));
        }
        for disaster in [Disaster::LaggingCatalog, Disaster::StorageOutage] {
            if random.draw_bool(0.08) {
                self.disasters.insert(random.draw_index(self.disasters.len() + 1), disaster);
            }
        }
        self
    }

    /// Routers form one row on up to 12 machines, so a few plans have more.
    fn draw_routers(mut self, random: &mut Random) -> Self {
        if random.draw_bool(0.03) {
            self.machine_count = random.choose_one(&[13, 14, 16]);
            self.server_count = random.choose_one(&[6, self.machine_count]);
        }
        self.core_count = random.choose_one(&[1, 4, 32]);
        self.settings.transport.relay_count = random.choose_one(&[0, 0, 0, 0, 1, 2]);
        self.settings.transport.relay_control = random.draw_bool(0.1).then_some(false);
        self.costs = random.choose_one(&[CpuCosts::default(), CpuCosts::TYPICAL]);
        self.with_routers()
    }

    pub fn with_routers(mut self) -> Self {
        self.settings.transport.mode = TransportMode::Relay;
        self
    }

    /// Replaces the fault mix by `kinds`, with equal weights.
    pub fn with_faults(self, kinds: &[FaultKind]) -> Self {
        Self { fault_weights: kinds.iter().map(|kind| (*kind, 1)).collect(), ..self }
    }

    pub fn with_defect(self, defect: Defect) -> Self {
        Self { defects: Defects(Some(defect)), ..self }
    }

    pub fn get_map(&self) -> WorldMap {
        WorldMap::new(self.server_count, self.shards_per_server)
    }

    pub fn get_failure_timeout(&self) -> Duration {
        self.settings.failure.get_timeout()
    }

    /// Returns whether the snapshot interval is longer than a run, so the operator must ask.
    pub fn has_manual_snapshots(&self) -> bool {
        milliseconds(self.settings.snapshot.interval_ms) > LIVENESS_TIMEOUT
    }

    /// Returns the object of the player at `index`. Players are dealt to the shards in turn.
    pub fn get_player(&self, index: usize) -> ObjectId {
        let shard_count = self.get_map().get_shard_count();
        ObjectId::from_genesis(ShardId((index % shard_count) as u16), (index / shard_count) as u32)
    }

    /// Returns the number of objects in each shard that have cold rows, and that no action uses.
    pub fn get_statue_count(&self) -> usize {
        match self.stream_delay.is_some() && self.canvas_bytes < 100_000 {
            true if self.max_padding_bytes > 0 => 16,
            true => 2,
            false => 0,
        }
    }

    pub fn list_players(&self) -> impl Iterator<Item = ObjectId> + '_ {
        (0..self.player_count).map(|index| self.get_player(index))
    }

    pub(crate) fn build_topology(&self) -> Topology {
        let build_machine =
            |index| Machine { host: format!("host-{index}"), rack: index / self.machines_per_rack };
        let machines = (0..self.machine_count).map(build_machine).collect();
        Topology::with_voter_count(
            machines,
            self.get_map(),
            self.settings.manager.get_voter_count(self.machine_count as usize),
            |_| 0,
        )
    }
}

/// Each run leaves some kinds out, so that the others meet each other more often.
fn draw_weights<K: Copy>(kinds: &[K], probability: f64, random: &mut Random) -> Vec<(K, u32)> {
    let mut draw_weight =
        || u32::from(random.draw_bool(probability)) * random.choose_one(&[1, 2, 5]);
    kinds.iter().map(|kind| (*kind, draw_weight())).collect()
}

fn draw_disasters(random: &mut Random) -> Vec<Disaster> {
    let count = random.choose_weighted(&[(0, 90), (1, 6), (2, 3), (3, 1)]).unwrap_or(0);
    (0..count).map(|_| random.choose_one(&Disaster::ALL)).collect()
}

fn draw_latency(random: &mut Random) -> Latency {
    Latency {
        limit: Duration::from_micros(random.choose_one(&[500, 2_000, 5_000, 20_000])),
        outlier_probability: random.choose_one(&[0.0, 0.01, 0.05]),
        outlier_limit: milliseconds(random.choose_one(&[30, 120])),
    }
}

fn draw_network(random: &mut Random) -> NetworkProfile {
    NetworkProfile {
        latency: draw_latency(random),
        loss_probability: random.choose_one(&[0.0, 0.0, 0.0, 0.01, 0.1]),
        duplicate_probability: random.choose_one(&[0.0, 0.0, 0.02, 0.1]),
        duplicate_delay_limit: milliseconds(random.choose_one(&[5, 200, 2_000])),
    }
}

fn build_direct_settings() -> Settings {
    let mut settings = Settings::default();
    settings.transport.mode = TransportMode::Direct;
    // Simulated handlers take no time, so each run would have several times as many rounds.
    // `Plan::from_seed` restores the default for a fifth of the seeds.
    settings.snapshot.cut_on_demand = false;
    settings
}

fn draw_settings(random: &mut Random) -> Settings {
    let mut settings = build_direct_settings();
    settings.snapshot.interval_ms = random.choose_one(&[10, 30, 30, 100, 100, 100, 300, 300_000]);
    settings.failure.timeout_ms = random.choose_one(&[500, 500, 500, 1_000, 2_000]);
    settings.server.max_queue_bytes = random.choose_one(&[64 << 20, 64 << 20, 1_000]);
    settings.server.max_journal_bytes = random.choose_one(&[1 << 30, 1 << 30, 20_000]);
    settings.manager.balance = random.draw_bool(0.5);
    settings.manager.voter_count = Some(if random.draw_bool(0.1) { 5 } else { 3 });
    settings.manager.max_log_bytes = random.choose_one(&[500, 128 << 10]);
    settings.retention.period_s = random.choose_one(&[1, 300]);
    settings.store.segment_bytes = random.choose_one(&[2_000, 20_000, 64 << 20]);
    settings.store.segment_age_ms = random.choose_one(&[200, 1_000, 20_000]);
    settings.store.merge_delay_ms = random.choose_one(&[0, 300, 3_000]);
    settings.store.scrub_period_ms = random.choose_one(&[200, 1_000]);
    settings
}
