//! Reads the snapshots of a run: here, or in shares on many machines for a world too large for one.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use worldcut::cli::start_progress;
use worldcut_protocol::ids::{Epoch, ShardId};

use super::Plan;
use super::check::recount::Recount;
use super::load::{Share, is_whole};
use super::recording::{Entry, RecordingWriter, SnapshotId};
use super::stall::run_while_saving;

const FINAL_SNAPSHOT_POLL_PERIOD: Duration = Duration::from_millis(500);

/// The merged output of `--recount`. If it is empty, the snapshots are read on demand.
#[derive(Default)]
pub struct Recounts(BTreeMap<Epoch, (Vec<Share>, Recount)>);

impl Recounts {
    pub fn add_recount(&mut self, share: Share, recount: Recount) {
        match self.0.get_mut(&recount.get_snapshot()) {
            Some((shares, merged)) => {
                shares.push(share);
                merged.add_recount(recount);
            }
            None => _ = self.0.insert(recount.get_snapshot(), (vec![share], recount)),
        }
    }

    /// Returns the final snapshot, which is taken now unless `--recount` has done that.
    pub async fn obtain_final_snapshot(&self, plan: &Plan) -> Result<SnapshotId> {
        let is_creator = self.0.is_empty() || plan.list_snapshots(&["final"]).await?.is_empty();
        obtain_final_snapshot(plan, is_creator).await
    }

    pub async fn take_recount(&mut self, plan: &Plan, epoch: Epoch) -> Result<Recount> {
        let Some((shares, recount)) = self.0.remove(&epoch) else {
            return recount_share(plan, epoch, Share::WHOLE).await;
        };
        ensure!(
            is_whole(&shares),
            "the recounts of snapshot {epoch} must be all N, each given once"
        );
        Ok(recount)
    }
}

/// Writes the recounts of `share` of each snapshot that `--merge` checks to `path`.
pub async fn write_recounts(plan: &Plan, share: Share, path: &Path) -> Result<()> {
    let mut writer = RecordingWriter::create(path)?;
    let last = match obtain_final_snapshot(plan, share.index == 0).await {
        Ok(snapshot) => snapshot,
        Err(error) => {
            eprintln!("warning: {error:#}; reading the newest snapshot instead");
            find_newest_snapshot(plan).await?
        }
    };
    let mut snapshots = plan.list_snapshots(&["start-0", "load-", "event-"]).await?;
    snapshots.retain(|snapshot| *snapshot != last);
    for snapshot in snapshots.into_iter().chain([last]) {
        let recount = recount_share(plan, snapshot.epoch, share).await?;
        writer.append_entry(&Entry::Recount(share, Box::new(recount)))?;
    }
    writer.finish()
}

pub async fn find_newest_snapshot(plan: &Plan) -> Result<SnapshotId> {
    let snapshots = plan.admin.list_snapshots().await?;
    snapshots.last().map(SnapshotId::from).context("the cluster has no complete snapshot")
}

async fn obtain_final_snapshot(plan: &Plan, is_creator: bool) -> Result<SnapshotId> {
    let obtain = async {
        if is_creator {
            return plan.retain_snapshot("final", false).await;
        }
        loop {
            match plan.list_snapshots(&["final"]).await?.last() {
                Some(snapshot) => return Ok(*snapshot),
                None => tokio::time::sleep(FINAL_SNAPSHOT_POLL_PERIOD).await,
            }
        }
    };
    run_while_saving(plan, obtain).await.flatten().context("no final snapshot")
}

/// A share is a run of consecutive shards, which in a new world are those of the same servers.
async fn recount_share(plan: &Plan, epoch: Epoch, share: Share) -> Result<Recount> {
    let shard_count = plan.cluster.get_topology().map.get_shard_count();
    let is_selected = |shard: ShardId| {
        shard.to_index() * share.count as usize / shard_count == share.index as usize
    };
    let admin = plan.admin.with_progress(start_progress("checking a snapshot"));
    let mut recount = Recount::new(epoch);
    let read = async {
        let reader = admin.open_snapshot(Some(epoch)).await?.select_shards(is_selected);
        reader.visit_records(|record| recount.add_record(record)).await
    };
    read.await.with_context(|| format!("cannot read snapshot {epoch}"))?;
    Ok(recount)
}
