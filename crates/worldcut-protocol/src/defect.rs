//! Deliberate defects, which let the simulator prove that its checkers can fail.
//!
//! No configuration file or command-line option can enable one.

/// A safety rule that a test removes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    /// A server applies a message of a later epoch without cutting first.
    SkipColorCheck,
    /// A server counts in-flight messages but leaves them out of its part.
    SkipInFlightLog,
    /// A server leaves out of its part the in-flight messages that arrive after its cut.
    SkipLateMessages,
    /// A server logs a message that is late for several snapshots in only the first of them.
    LogInOneSnapshot,
    /// A rollback keeps the message counts of the abandoned generation.
    KeepMessageCounts,
    /// A rollback skips the oldest journal, as if it had been merged into the base snapshot.
    CoalesceUndo,
    /// A server reads mirrors of a later epoch without cutting first.
    SkipMirrorColor,
    /// A rollback keeps the mirrors of the abandoned generation.
    KeepMirrors,
    /// A server runs handlers on an object whose cold rows have not loaded.
    RunNonresident,
    /// A server leaves out of its part the messages that wait for cold rows.
    SkipWaitingMessages,
    /// A server writes a base of a shard that has nonresident objects.
    RewriteNonresident,
    /// A server installs cold rows in an object that is already resident.
    InstallLateRows,
    /// A server reads cold rows from a snapshot before the one that it loaded.
    ReadBelowMinEpoch,
    /// A server frees a shard that has left before its new owner has every row.
    FreeOldCopy,
    /// A server evicts cold rows whose last change is in no complete snapshot.
    EvictUnsavedRows,
    /// An evicted object keeps the minimum epoch of its shard's load.
    KeepMinEpoch,
    /// A directory home parks a bounced message whatever its migration count.
    ParkStaleBounce,
    /// A player's object accepts a connection that is older than its current one.
    AcceptStaleHello,
    /// A gateway colors actions with epoch 0 and serves connections without asking the manager.
    SkipActionColor,
    /// A gateway reports a result as durable one snapshot too early.
    EarlyDurable,
    /// A store acknowledges a write before `fsync`.
    SkipFsync,
    /// A store counts as a replica although its chain has a gap.
    CountBrokenChain,
    /// A store reports a snapshot to the leader although its chain has a gap.
    ReportBrokenChain,
    /// The leader takes the report of one store for a quorum.
    SkipReportQuorum,
    /// A restarted manager votes before it has caught up.
    SkipRestartRule,
    /// A restarted manager joins without the leader's reply, and without a higher term.
    SkipTermFence,
    /// A cold start continues the history of its catalog, and so may reuse epochs.
    SkipColdStartHistory,
    /// The leader goes on although a store has proved a fork.
    IgnoreFork,
    /// A recovery continues from whichever stores have reported.
    RecoverWithoutProof,
    /// A recovery continues the newest snapshot that a store has recorded as complete.
    RecoverRecordedSnapshot,
    /// A cold start ignores the epochs that its catalog does not know to be complete.
    IgnoreOpenEpochs,
    /// A generation runs on the epoch that a catalog reconstruction has adopted, before it is complete.
    ConfirmRecoveredSnapshot,
    /// A generation runs before stores have recorded it.
    RunUnrecordedGeneration,
    /// Connection ids have the Raft term, which starts again in a new cluster.
    ReuseConnectionTerms,
    /// A client is told the restored snapshot, whichever history it last saw.
    CompareRestoresByNumber,
    /// A node sends to its own router even if that does not answer.
    KeepLostRouter,
    /// A router reaches another row and column only through one of the two forwarders.
    RequireForwarder,
    /// Control messages go only through routers.
    SkipDirectCopies,
    /// A server seals with a marker that does not cover every owner.
    SealPartialMarker,
    /// A server ignores the totals with which the leader replaces lost markers.
    SealOnlyByMarkers,
    /// A server takes its own seal as the acknowledgement of the batches that it sent.
    AcknowledgeByOwnSeal,
}

impl Defect {
    pub const ALL: [Self; 41] = [
        Self::SkipColorCheck,
        Self::SkipInFlightLog,
        Self::SkipLateMessages,
        Self::LogInOneSnapshot,
        Self::KeepMessageCounts,
        Self::CoalesceUndo,
        Self::SkipMirrorColor,
        Self::KeepMirrors,
        Self::RunNonresident,
        Self::SkipWaitingMessages,
        Self::RewriteNonresident,
        Self::InstallLateRows,
        Self::ReadBelowMinEpoch,
        Self::FreeOldCopy,
        Self::EvictUnsavedRows,
        Self::KeepMinEpoch,
        Self::ParkStaleBounce,
        Self::AcceptStaleHello,
        Self::SkipActionColor,
        Self::EarlyDurable,
        Self::SkipFsync,
        Self::CountBrokenChain,
        Self::ReportBrokenChain,
        Self::SkipReportQuorum,
        Self::SkipRestartRule,
        Self::SkipTermFence,
        Self::SkipColdStartHistory,
        Self::IgnoreFork,
        Self::RecoverWithoutProof,
        Self::RecoverRecordedSnapshot,
        Self::IgnoreOpenEpochs,
        Self::ConfirmRecoveredSnapshot,
        Self::RunUnrecordedGeneration,
        Self::ReuseConnectionTerms,
        Self::CompareRestoresByNumber,
        Self::KeepLostRouter,
        Self::RequireForwarder,
        Self::SkipDirectCopies,
        Self::SealPartialMarker,
        Self::SealOnlyByMarkers,
        Self::AcknowledgeByOwnSeal,
    ];
}

/// The defect that a test has enabled, if any.
#[derive(Clone, Copy, Debug, Default)]
pub struct Defects(pub Option<Defect>);

impl Defects {
    pub fn contains(self, defect: Defect) -> bool {
        self.0 == Some(defect)
    }
}
