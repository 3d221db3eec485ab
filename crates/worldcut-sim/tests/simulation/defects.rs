//! The checks can fail: each deliberate defect is caught, by the check that is named here.

use worldcut_protocol::defect::Defect;
use worldcut_sim::{Check, Disaster, Plan, run_plan};

use crate::support::*;
use crate::{histories, managers, residency, routers, rules};

/// Every defect that random seeds find needs far fewer than this.
const MAX_SEED_COUNT: u64 = 1_000;

enum Detector {
    /// Some seed of the ordinary fault mix.
    Seeds,
    /// Some seed that ends with this disaster.
    SeedsWith(Disaster),
    /// A scenario that passes without the defect.
    Scenario(fn(Plan) -> Result),
}

/// The match has no wildcard, so a new defect needs a row.
fn get_detection(defect: Defect) -> (Check, Detector) {
    use Detector::{Scenario, Seeds, SeedsWith};
    match defect {
        Defect::SkipColorCheck => (Check::CommitAudit, Seeds),
        Defect::SkipInFlightLog => (Check::CommitAudit, Seeds),
        Defect::SkipLateMessages => {
            (Check::CommitAudit, Scenario(rules::deliver_a_message_after_the_cut))
        }
        Defect::LogInOneSnapshot => {
            (Check::CommitAudit, Scenario(rules::deliver_a_message_after_two_cuts))
        }
        Defect::KeepMessageCounts => (Check::CommitAudit, Scenario(rules::abandon_a_message)),
        Defect::CoalesceUndo => (Check::DurableResult, Scenario(rules::undo_several_open_epochs)),
        Defect::RunNonresident => {
            (Check::ConsistentCut, Scenario(residency::use_a_nonresident_player))
        }
        Defect::SkipWaitingMessages => {
            (Check::CommitAudit, Scenario(residency::use_a_nonresident_player))
        }
        Defect::RewriteNonresident => {
            (Check::ConsistentCut, Scenario(residency::rewrite_a_partial_shard))
        }
        Defect::InstallLateRows => {
            (Check::ConsistentCut, Scenario(residency::deliver_a_stream_late))
        }
        Defect::ReadBelowMinEpoch => {
            (Check::ConsistentCut, Scenario(residency::miss_beside_an_older_snapshot))
        }
        Defect::EvictUnsavedRows => (
            Check::ConsistentCut,
            Scenario(crate::row_eviction::change_an_object_between_snapshots),
        ),
        Defect::KeepMinEpoch => {
            (Check::ConsistentCut, Scenario(crate::row_eviction::evict_an_object_repeatedly))
        }
        Defect::FreeOldCopy => (Check::Liveness, Scenario(residency::lose_the_disks_after_a_drain)),
        Defect::ParkStaleBounce => {
            (Check::Liveness, Scenario(rules::bounce_a_message_while_its_object_returns))
        }
        Defect::AcceptStaleHello => (Check::ClientProtocol, Scenario(rules::deliver_a_hello_late)),
        Defect::SkipActionColor => {
            (Check::ClientCausality, Scenario(rules::act_after_seeing_the_next_epoch))
        }
        Defect::SkipMirrorColor => {
            (Check::ConsistentCut, Scenario(rules::read_a_mirror_of_the_next_epoch))
        }
        Defect::KeepMirrors => (Check::ConsistentCut, Seeds),
        Defect::EarlyDurable => (Check::DurableResult, Seeds),
        Defect::SkipFsync => (Check::Replication, Seeds),
        Defect::CountBrokenChain | Defect::ReportBrokenChain | Defect::SkipReportQuorum => {
            (Check::Replication, Scenario(rules::write_to_a_replica_with_a_gap))
        }
        Defect::SkipTermFence => {
            (Check::Liveness, Scenario(managers::forget_an_acknowledgement_of_a_paused_leader))
        }
        Defect::SkipColdStartHistory => (Check::Catalog, SeedsWith(Disaster::StaleColdStart)),
        Defect::IgnoreFork => (Check::Catalog, SeedsWith(Disaster::StaleColdStart)),
        Defect::RecoverWithoutProof => {
            (Check::Catalog, Scenario(histories::recover_from_a_lagging_store))
        }
        Defect::RecoverRecordedSnapshot => (Check::Catalog, SeedsWith(Disaster::LostQuorum)),
        Defect::IgnoreOpenEpochs => {
            (Check::Catalog, Scenario(histories::cold_starts::start_one_snapshot_behind))
        }
        Defect::ConfirmRecoveredSnapshot => (Check::Replication, SeedsWith(Disaster::LostQuorum)),
        Defect::RunUnrecordedGeneration => {
            (Check::LostAction, Scenario(histories::lose_the_catalog_after_an_unrecorded_rollback))
        }
        Defect::ReuseConnectionTerms => (Check::ClientProtocol, SeedsWith(Disaster::LostCluster)),
        Defect::CompareRestoresByNumber => (Check::DurableResult, SeedsWith(Disaster::RestoreTree)),
        Defect::KeepLostRouter => (Check::Liveness, Scenario(routers::lose_a_router)),
        Defect::RequireForwarder => (Check::Liveness, Scenario(routers::lose_both_forwarders)),
        Defect::SkipDirectCopies => (Check::Liveness, Scenario(routers::pause_every_router)),
        Defect::SealPartialMarker => {
            (Check::CommitAudit, Scenario(routers::delay_one_hosts_marker))
        }
        Defect::SealOnlyByMarkers => (Check::Liveness, Scenario(routers::lose_a_marker)),
        Defect::AcknowledgeByOwnSeal => {
            (Check::CommitAudit, Scenario(routers::lose_a_batch_of_a_sealed_sender))
        }
        Defect::SkipRestartRule => {
            (Check::Liveness, Scenario(rules::restart_a_manager_with_an_old_disk))
        }
    }
}

#[test]
fn each_defect_is_caught_by_its_check() {
    let mut misses = Vec::new();
    for defect in Defect::ALL {
        let (expected, detector) = get_detection(defect);
        let search_seeds = |disasters: Vec<Disaster>| {
            let build_plan = |seed| Plan { disasters: disasters.clone(), ..Plan::from_seed(seed) };
            (0..MAX_SEED_COUNT)
                .filter_map(|seed| run_plan(build_plan(seed).with_defect(defect)).err())
                .find(|violation| violation.check == expected)
        };
        let violation = match detector {
            Detector::Scenario(run) => run(build_manual_plan().with_defect(defect)).err(),
            Detector::Seeds => search_seeds(Vec::new()),
            Detector::SeedsWith(disaster) => search_seeds(vec![disaster]),
        };
        if violation.as_ref().map(|violation| violation.check) != Some(expected) {
            misses.push(format!("{defect:?}: expected {expected:?}, found {violation:?}"));
        }
    }
    assert!(misses.is_empty(), "{misses:#?}");
}
