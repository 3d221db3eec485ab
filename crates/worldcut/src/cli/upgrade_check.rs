//! Checks the game against the local stores' files, before a new engine converts them.
//!
//! Servers check a game only after managers and stores have started, and so have written this
//! build's formats. An older binary could not open a world that was refused then.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use worldcut_core::api::Game;
use worldcut_core::archive::ShardImage;
use worldcut_core::compatibility::CompatibilityReport;
use worldcut_core::ids::{Epoch, NodeId, Role, ShardId};
use worldcut_core::protocol::admin::INCOMPATIBLE_BUILD;
use worldcut_core::store::ArchiveReader;

use super::output::start_progress;
use crate::cluster::Cluster;
use crate::runtime::{FaultHooks, FileDisk};

const LEADER_TIMEOUT: Duration = Duration::from_secs(3);

/// Fails if starting `nodes` would convert files with a world that `game` cannot read. It is enough
/// that `game` can read snapshot `restore`.
pub(super) async fn check_upgrade(
    cluster: &Cluster,
    game: &Game,
    nodes: &[NodeId],
    restore: Option<Epoch>,
) -> Result<()> {
    let mut archives = open_old_archives(cluster, nodes);
    // A store that was down, or a shard that has left its store, has an outdated snapshot.
    let min_epoch = archives.iter().map(ArchiveReader::get_complete_epoch).max();
    let Some(min_epoch) = min_epoch else { return Ok(()) };
    let _progress = start_progress("checking the stored world");
    let mut epochs = Vec::from_iter(archives.iter().flat_map(ArchiveReader::list_newest_epochs));
    epochs.retain(|(_, epoch)| *epoch >= min_epoch);
    epochs.sort_unstable();
    let epochs = BTreeMap::from_iter(epochs);
    let Some(failure) = find_failure(&mut archives, game, epochs.clone().into_iter()) else {
        return Ok(());
    };
    if let Some(id) = restore
        && find_failure(&mut archives, game, epochs.into_keys().map(|shard| (shard, id))).is_none()
    {
        return Ok(());
    }
    // A leader proves that most managers are converted. These stores may have missed later play.
    if cluster.connect_admin().await?.with_timeout(LEADER_TIMEOUT).get_status().await.is_ok() {
        return Ok(());
    }
    bail!(
        "{INCOMPATIBLE_BUILD}: {failure}; no node was started and the data here is unchanged, so \
         start the previous binary or a corrected one"
    )
}

/// Opens the stores among `nodes` that this engine has not run yet. It omits those that are running
/// or cannot be read, and leaves them to the servers' check.
fn open_old_archives(cluster: &Cluster, nodes: &[NodeId]) -> Vec<ArchiveReader> {
    let open_archive = |store: &NodeId| {
        let path = Some(cluster.get_data_directory(*store)).filter(|path| path.is_dir())?;
        ArchiveReader::open(Arc::new(FileDisk::open(&path, &FaultHooks::default()).ok()?)).ok()
    };
    let is_old = |it: &&NodeId| it.role == Role::Store && !cluster.has_run_this_engine(**it);
    nodes.iter().filter(is_old).filter_map(open_archive).collect()
}

/// Describes what `game` cannot read in the first such shard of `epochs`.
fn find_failure(
    archives: &mut [ArchiveReader],
    game: &Game,
    mut epochs: impl Iterator<Item = (ShardId, Epoch)>,
) -> Option<String> {
    epochs.find_map(|(shard, epoch)| {
        let blocks = archives.iter_mut().find_map(|archive| archive.read_path(shard, 0, epoch))?;
        let mut image = ShardImage::default();
        blocks.into_iter().try_for_each(|block| image.apply_block(&block)).ok()?;
        let rows = image.rows.iter().map(|((object, key), row)| (*object, *key, &row[..]));
        let report = CompatibilityReport::check_shard(game, rows, &image.tail.in_flight).ok()?;
        Some(format!("shard {shard} has {}", report.describe_failure()?))
    })
}
