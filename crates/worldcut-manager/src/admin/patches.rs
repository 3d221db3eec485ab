//! Requests to prepare, activate and abort a patch. [`crate::patches`] does the rest.

use worldcut_protocol::ids::{Epoch, NodeId};
use worldcut_protocol::patch::{Patch, PatchStage, StandbyState};
use worldcut_protocol::topology::MachineIndex;

use super::preparation::Preparation;
use super::{Evaluator, NOT_STARTED, Step, StepResult, check_unblocked};
use crate::builds::{allow_hashes, replace_aborted_program};
use crate::catalog::{Change, Operation, RequestKey};
use crate::join_names;
use crate::observations::LeaderContext;
use crate::patches::{advance_preload, edit_patch, list_standby_states};

/// Lists the servers that stay in the cluster, and neither are nor have a standby.
pub(super) fn list_unpaired_servers(context: LeaderContext) -> Vec<NodeId> {
    let LeaderContext { catalog, placement, .. } = context;
    let has_standby =
        |server| placement.patch.as_ref().is_some_and(|it| it.standbys.contains_key(&server));
    let servers = placement.list_active_servers();
    servers.filter(|server| !catalog.is_departing(*server) && !has_standby(*server)).collect()
}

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

    /// Adds the request to [`Self::preparation`], whose entry has its result.
    pub(super) fn prepare_patch(
        &mut self,
        key @ (tool, _): RequestKey,
        program_hash: u64,
        machine: MachineIndex,
        ports: &[u16],
    ) -> StepResult {
        let context @ LeaderContext { catalog, placement, health, .. } = self.context;
        check_unblocked(self.blocked_reason)?;
        let is_preparing = placement.get_patch_stage().is_none_or(|it| it == PatchStage::Preparing);
        if !is_preparing || catalog.newest.id == 0 {
            return Ok(NOT_STARTED);
        }
        let patch = self.find_patch(program_hash)?;
        if !catalog.restart_leases.is_empty() {
            return Ok(self.expire_leases());
        }
        if self.preparation.is_none() && self.preparation_schedule.is_due(tool, health.clock) {
            let patch = patch.cloned().unwrap_or(Patch {
                program_hash,
                standbys: Default::default(),
                preload: catalog.newest.id,
                checked_snapshot: None,
                new_executable: None,
                stage: PatchStage::Preparing,
                failure: None,
            });
            self.preparation = Some(Preparation::new(context, patch));
        }
        if let Some(preparation) = &mut self.preparation
            && preparation.get_program_hash() == program_hash
        {
            preparation.add_machine(key, machine, ports)?;
        }
        Ok(NOT_STARTED)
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
        let mut unprepared = list_unpaired_servers(context);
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
