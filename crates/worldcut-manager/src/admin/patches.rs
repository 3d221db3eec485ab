//! Requests to prepare, activate and abort a patch. [`crate::patches`] does the rest.

use std::collections::BTreeMap;
use std::sync::Arc;

use worldcut_protocol::ids::{Epoch, NodeId, Role};
use worldcut_protocol::patch::{Patch, PatchStage, StandbyState};
use worldcut_protocol::protocol::admin::Conflict;
use worldcut_protocol::topology::{MachineIndex, NodeAddress, Topology};

use super::{Evaluator, NOT_STARTED, Step, StepResult, check_unblocked};
use crate::builds::{allow_hashes, replace_aborted_program};
use crate::catalog::{Change, Operation, RequestKey, edit_placement};
use crate::join_names;
use crate::observations::LeaderContext;
use crate::patches::{advance_preload, copy_drain, edit_patch, list_standby_states};
use crate::planner::shards::MemoryPlan;

/// Returns the step that applies `changes` once, however often the request with `key` is repeated.
fn finish_request(key: RequestKey, mut changes: Vec<Change>) -> StepResult {
    changes.push(Change::SetOperation(key, Operation::Done));
    Ok(Step::Propose(changes))
}

impl<'a> Evaluator<'a> {
    /// Returns the patch in progress, and fails if that is for another build.
    fn find_patch(&self, program_hash: u64) -> Result<Option<&'a Patch>, String> {
        match self.context.placement.patch.as_deref() {
            Some(patch) if patch.program_hash != program_hash => Err(format!(
                "a patch with another binary or other game parameters is in progress (program \
                 {:016x}, not {program_hash:016x}); run `patch activate` or `patch abort` first",
                patch.program_hash
            )),
            patch => Ok(patch),
        }
    }

    pub(super) fn prepare_patch(
        &self,
        key: RequestKey,
        program_hash: u64,
        machine: MachineIndex,
        ports: &[u16],
    ) -> StepResult {
        let LeaderContext { catalog, placement, .. } = self.context;
        check_unblocked(self.blocked_reason)?;
        let is_preparing = placement.get_patch_stage().is_none_or(|it| it == PatchStage::Preparing);
        if !is_preparing || catalog.newest.id == 0 {
            return Ok(NOT_STARTED);
        }
        let mut patch = self.find_patch(program_hash)?.cloned().unwrap_or(Patch {
            program_hash,
            standbys: Default::default(),
            preload: catalog.newest.id,
            checked_snapshot: None,
            new_executable: None,
            stage: PatchStage::Preparing,
            failure: None,
        });
        if !catalog.restart_leases.is_empty() {
            return Ok(self.expire_leases());
        }
        let mut servers = self.list_unpaired_servers();
        servers.retain(|server| placement.topology.get_machine(*server) == Some(machine));
        self.check_memory(machine, &servers)?;
        let Some(added) = self.allocate_standbys(machine, servers.len(), ports) else {
            let conflict = Operation::Conflict(Conflict::TopologyChanged);
            return Ok(Step::Propose(vec![Change::SetOperation(key, conflict)]));
        };
        let pairs = Vec::from_iter(servers.into_iter().zip(added.nodes.keys().copied()));
        let drains = pairs.iter().map(|&(server, standby)| copy_drain(catalog, server, standby));
        let mut changes = Vec::from_iter(drains.flatten());
        patch.standbys = placement.list_standbys().chain(pairs).collect();
        let add = |topology: &Arc<Topology>| Arc::new(Topology::clone(topology).union(&added));
        changes.extend([
            Change::SetTargetTopology(catalog.target_topology.as_ref().map(add)),
            edit_placement(placement, |it| {
                (it.topology, it.patch) = (add(&it.topology), Some(patch.into()))
            }),
        ]);
        finish_request(key, changes)
    }

    /// Lists the servers that stay in the cluster, and neither are nor have a standby.
    fn list_unpaired_servers(&self) -> Vec<NodeId> {
        let LeaderContext { catalog, placement, .. } = self.context;
        let has_standby =
            |server| placement.patch.as_ref().is_some_and(|it| it.standbys.contains_key(&server));
        let servers = placement.list_active_servers();
        servers.filter(|server| !catalog.is_departing(*server) && !has_standby(*server)).collect()
    }

    /// Fails unless `machine` has the memory for the standbys of `servers`.
    fn check_memory(&self, machine: MachineIndex, servers: &[NodeId]) -> Result<(), String> {
        let LeaderContext { placement, health, .. } = self.context;
        let mut memory = MemoryPlan::for_standbys(&placement.topology, health);
        let owners =
            || placement.topology.map.list_shards().map(|it| (it, placement.get_owner(it, 0)));
        // The machines of one host share its memory, and their standbys may still be loading.
        for (shard, owner) in owners() {
            let standby = placement.patch.as_ref().and_then(|it| it.standbys.get(&owner));
            let record = standby.map(|standby| health.servers.get(standby));
            if record
                .is_some_and(|it| it.is_none_or(|it| !it.status.preloaded_shards.contains(&shard)))
            {
                memory.reserve_memory(shard, owner);
            }
        }
        let mut shards = owners().filter(|(_, owner)| servers.contains(owner));
        match shards.all(|(shard, owner)| memory.place_shard(shard, [((), owner)]).is_some()) {
            true => Ok(()),
            false => Err(format!(
                "machine-{machine} lacks the memory for the standbys of its servers; free memory, \
                 add a machine, or patch with `down` and `up`"
            )),
        }
    }

    /// Returns `count` new servers on `machine`, or `None` if `ports` has too few that are unused.
    /// They take the names that the machine's servers had before the last patch.
    fn allocate_standbys(
        &self,
        machine: MachineIndex,
        count: usize,
        ports: &[u16],
    ) -> Option<Topology> {
        let LeaderContext { catalog, placement, .. } = self.context;
        let (topology, removed) =
            (&placement.topology, catalog.collect_removed(&placement.topology));
        let list_servers = || removed.list_nodes(Role::Server);
        let highest = list_servers().chain(topology.list_nodes(Role::Server)).max()?;
        let new_names = (highest.index + 1..).map(|index| NodeId::new(Role::Server, index));
        let names = list_servers().filter(|it| removed.get_machine(*it) == Some(machine));
        let get_host = |machine| topology.machines.get(&machine).map(|it| &it.host);
        let is_unused = |port: &&u16| {
            let mut others =
                topology.nodes.values().filter(|it| get_host(it.machine) == get_host(machine));
            others.all(|other| other.port != **port && other.public_port != Some(**port))
        };
        let addresses = ports.iter().filter(is_unused);
        let addresses = addresses.map(|&port| NodeAddress { machine, port, public_port: None });
        let nodes = BTreeMap::from_iter(names.chain(new_names).zip(addresses).take(count));
        (nodes.len() == count).then(|| Topology {
            machines: BTreeMap::new(),
            nodes,
            map: topology.map,
        })
    }

    /// The standbys first load `min_preload`, the newest snapshot when they have first been ready, so
    /// that little is left for the pause.
    pub(super) fn activate_patch(
        &self,
        key: RequestKey,
        program_hash: u64,
        min_preload: &mut Option<Epoch>,
    ) -> StepResult {
        let context @ LeaderContext { catalog, placement, health, rounds, .. } = self.context;
        check_unblocked(self.blocked_reason)?;
        let patch = self.find_patch(program_hash)?.ok_or("no patch is prepared")?;
        if patch.stage != PatchStage::Preparing {
            return finish_request(key, Vec::new());
        }
        let mut unprepared = self.list_unpaired_servers();
        // The first reports of the standbys keep a server that has sent none from counting as lost.
        let is_live = |it: &NodeId| health.is_up(*it) || placement.members.contains_key(it);
        unprepared.retain(|server| is_live(server) && !health.is_lost(*server));
        let states = list_standby_states(context);
        unprepared.extend(states.iter().filter_map(|(server, standby, state)| {
            let is_stopped = health.is_lost(*standby) || *state == StandbyState::OtherBuild;
            (is_stopped && !health.is_lost(*server)).then_some(*server)
        }));
        if !unprepared.is_empty() {
            return Err(format!(
                "no standby with the new build runs for {}; run `patch prepare` on their machines",
                join_names(unprepared)
            ));
        }
        let is_unfinished = |(server, _, state): &&(NodeId, NodeId, StandbyState)| {
            (state.is_loading() || *state == StandbyState::Down) && rounds.is_essential(*server)
        };
        let (total_steps, unfinished_count) =
            (states.len() as u64, states.iter().filter(is_unfinished).count() as u64);
        if unfinished_count > 0 || self.recovery.is_pending() || !rounds.is_fenced() {
            return Ok(Step::Wait { finished_steps: total_steps - unfinished_count, total_steps });
        }
        if patch.preload < *min_preload.get_or_insert(catalog.newest.id)
            && patch.preload < catalog.newest.id
        {
            return Ok(Step::Propose(vec![advance_preload(context, false)]));
        }
        for (.., state) in states {
            if let StandbyState::Refused(cause) = state {
                return Err(cause);
            }
        }
        // A new generation would cancel each of these.
        let is_busy = placement.handoff.is_some()
            || catalog.get_rewrite_id().is_some()
            || catalog.target_topology.is_some();
        if is_busy || !context.is_running() {
            return Ok(NOT_STARTED);
        }
        tracing::info!("pausing the world, to activate program {program_hash:016x}");
        let pause = |patch: &mut Patch| (patch.stage, patch.failure) = (PatchStage::Pausing, None);
        finish_request(key, vec![edit_patch(placement, pause)])
    }

    pub(super) fn allow_program(&self, key: RequestKey, hashes: [u64; 2]) -> StepResult {
        let change = allow_hashes(self.context.catalog, hashes.into_iter());
        finish_request(key, Vec::from_iter(change))
    }

    pub(super) fn abort_patch(&self, key: RequestKey, program_hash: u64) -> StepResult {
        let retire = |patch: &mut Patch| patch.stage = PatchStage::Retiring;
        match self.find_patch(program_hash)?.map(|patch| patch.stage) {
            None | Some(PatchStage::Retiring) => finish_request(key, Vec::new()),
            // The patch is about to be active, or to be reversed.
            Some(PatchStage::Starting { .. }) => {
                check_unblocked(self.blocked_reason).map(|()| NOT_STARTED)
            }
            Some(_) => {
                let mut changes = vec![edit_patch(self.context.placement, retire)];
                changes.extend(replace_aborted_program(self.context, program_hash));
                finish_request(key, changes)
            }
        }
    }
}
