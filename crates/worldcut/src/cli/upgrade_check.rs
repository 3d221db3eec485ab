//! Checks the game against the local stores' files, before a new engine converts them.
//!
//! Servers check a game only after managers and stores have started, and so have written this
//! build's formats. An older binary could not open a world that was refused then.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use worldcut_core::api::Game;
use worldcut_core::compatibility::CompatibilityReport;
use worldcut_protocol::archive::ShardImage;
use worldcut_protocol::ids::{Epoch, NodeId, Role, ShardId};
use worldcut_protocol::protocol::admin::AdminReply;
use worldcut_protocol::protocol::control::INCOMPATIBLE_BUILD;
use worldcut_store::ArchiveReader;

use super::output::start_progress;
use crate::cluster::Cluster;
use crate::runtime::{FaultHooks, FileDisk};

const LEADER_TIMEOUT: Duration = Duration::from_secs(3);

/// Fails if starting `nodes` would convert files with a world that `game` cannot read. It is enough
/// that `game` can read snapshot `restore`, unless `up` will ignore that as restored already.
pub(super) async fn check_upgrade(
    cluster: &Cluster,
    game: &Game,
    nodes: &[NodeId],
    restore: Option<Epoch>,
) -> Result<()> {
    let mut archives = open_old_archives(cluster, nodes)?;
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
    let newest_epoch = epochs.values().copied().max().unwrap_or(min_epoch);
    if let Some(id) = restore
        && !archives.iter().any(|archive| archive.has_finished_restore(id))
        && archives.iter().any(|it| it.get_complete_epoch() == min_epoch && it.is_pinned(id))
        // A deletion in an idle world completes no snapshot.
        && archives.iter().max_by_key(|it| it.read_pin_source()).is_some_and(|it| it.is_pinned(id))
        && find_failure(&mut archives, game, epochs.into_keys().map(|shard| (shard, id))).is_none()
    {
        return Ok(());
    }
    // A leader proves that most managers are converted. These stores may have missed later play.
    let admin = cluster.connect_admin().await?.with_timeout(LEADER_TIMEOUT);
    if admin.get_status().await.is_ok() {
        return Ok(());
    }
    // No leader can answer if it needs this machine's manager, but a converted store can.
    let stores = cluster
        .get_topology()
        .list_nodes(Role::Store)
        .filter(|it| !nodes.contains(it))
        .collect::<Vec<_>>();
    let is_newer = |reply| matches!(reply, Some(AdminReply::Routing { complete, .. }) if complete > newest_epoch);
    if admin.probe_nodes(stores).await.into_values().any(is_newer) {
        return Ok(());
    }
    bail!(
        "{INCOMPATIBLE_BUILD}: {failure}; no node was started and the data here is unchanged, so \
         start the previous binary or a corrected one. If this machine has missed later play, start \
         the others first and repeat"
    )
}

/// Opens the stores among `nodes` that this engine has not run yet. It omits those that are running
/// or cannot be read, and leaves them to the servers' check. It fails if another command has one open.
fn open_old_archives(cluster: &Cluster, nodes: &[NodeId]) -> Result<Vec<ArchiveReader>> {
    let is_old =
        |it: &&NodeId| it.role == Role::Store && !cluster.directory.has_run_this_engine(**it);
    let mut archives = Vec::new();
    for store in nodes.iter().filter(is_old).filter(|it| cluster.get_data_directory(**it).is_dir())
    {
        match FileDisk::open(&cluster.get_data_directory(*store), &FaultHooks::default()) {
            Ok(disk) => archives.extend(ArchiveReader::open(Arc::new(disk)).ok()),
            Err(error)
                if error.kind() == ErrorKind::ResourceBusy
                    && cluster.get_pid(*store)?.is_none() =>
            {
                bail!("another command is checking the files of {store}; repeat this one after it")
            }
            Err(_) => {}
        }
    }
    Ok(archives)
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
