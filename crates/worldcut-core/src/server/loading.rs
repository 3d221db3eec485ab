//! Brings shards into memory, many at once: from the archive, from an origin, by creating them, or
//! by undoing their journals.
//!
//! A *lazy* load from the archive fetches only the hot rows. [`super::cold_loading`] adds the rest.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::archive::{
    BlockError, Fetch, ObjectSet, RowFilter, RowQuery, Selection, Tail, TailParts,
};
use worldcut_protocol::defect::Defects;
use worldcut_protocol::ids::{Epoch, NodeId, ObjectId, ShardId};
use worldcut_protocol::lineage::{Cause, SnapshotRef};
use worldcut_protocol::node::{JobClass, Time};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::control::LoadFailure;
use worldcut_protocol::protocol::storage::FetchReply;
use worldcut_protocol::rows::RowKey;

use super::cold_check::{UncheckedRows, check_blocks};
use super::cut::OwnedShard;
use super::decoding::{DecodeQueue, DecodedStep, LoadStep};
use super::{Effects, Event, JobResult, Server, free_value};
use crate::api::Game;
use crate::compatibility::CompatibilityReport;
use crate::world::{ColdRows, DecodedBlock, Executor, Shard};

const MAX_CONCURRENT_FETCHES: usize = 24;
/// A server's fetches share this many batches of blocks that are decoded ahead. Each gets at least one.
const DECODED_BATCH_COUNT: usize = 4;
/// The delay before another try at a shard whose stored bytes did not add up.
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// A shard that is on its way into memory.
pub(super) struct Loader {
    /// Names the current job or fetch.
    id: u64,
    /// The first snapshot to load: a generation's base, a handoff's preload, or the likely base of
    /// the next generation.
    pub origin: Epoch,
    /// `None` while a job has it.
    image: Option<Box<Image>>,
    /// A job is returning the image to `origin`, which cannot fail.
    is_undoing: bool,
    /// The table had nonresident objects when that job started.
    was_partial: bool,
    /// The image is the table with which this server ran the shard, at this snapshot.
    spare_snapshot: Option<SnapshotRef>,
    /// Another build wrote the shard, and this server keeps the cold rows that it must check.
    needs_cold_rows: bool,
    /// It has been ready, possibly for an earlier `origin`.
    was_ready: bool,
    download: Option<Download>,
    failure_count: usize,
    retry_at: Time,
    /// The last failure, if no other replica can repair it.
    pub blockage: Option<LoadFailure>,
}

struct Download {
    fetch: Fetch,
    goal: Epoch,
    queue: DecodeQueue,
    /// The fetch has the rows of these objects, which are checked, and kept only for players.
    checked_objects: Option<ObjectSet>,
}

struct Image {
    shard: Shard,
    tail: Tail,
    tail_parts: TailParts,
    /// The snapshot that the rows were last verified to be.
    epoch: Option<Epoch>,
    /// Every block since the base was applied without its cold rows.
    is_lazy: bool,
    /// The objects whose values have changed since the last compatibility check, if there was one.
    unchecked_objects: Option<BTreeSet<ObjectId>>,
    unchecked_cold_rows: UncheckedRows,
    /// The image is not ready before a read of `unchecked_cold_rows`, or else of the connected players.
    needs_cold_check: bool,
    /// The objects that have their cold rows although `is_lazy` holds. Each delta is applied to those too.
    kept_objects: Arc<BTreeSet<ObjectId>>,
}

impl Image {
    fn new(shard: ShardId) -> Box<Self> {
        let (tail, tail_parts) = Default::default();
        Box::new(Self {
            shard: Shard::new(shard),
            tail,
            tail_parts,
            epoch: None,
            is_lazy: false,
            unchecked_objects: None,
            unchecked_cold_rows: UncheckedRows::All,
            needs_cold_check: false,
            kept_objects: Arc::default(),
        })
    }

    fn apply_blocks(
        &mut self,
        blocks: Result<Vec<DecodedBlock>, BlockError>,
        game: &Game,
    ) -> Result<(), String> {
        for block in blocks.map_err(|error| error.to_string())? {
            if block.starts_base {
                (self.shard, self.is_lazy) = (Shard::new(self.shard.id), block.is_hot_only);
                self.unchecked_objects = None;
            }
            self.shard.residency.history.record_block(&block);
            self.unchecked_cold_rows.add_block(&block, game);
            if let Some(objects) = &mut self.unchecked_objects {
                objects.extend(block.list_changed_objects());
            }
            let (is_last, part) = (block.is_last, self.shard.apply_block(block));
            if let Some(part) = part.and_then(|part| self.tail_parts.add_part(part, is_last)) {
                part.apply_to(&mut self.tail);
            }
        }
        Ok(())
    }

    /// Recounts the loaded rows, and compares them with the totals that the manager audited.
    fn verify(&mut self, epoch: Epoch) -> Result<(), String> {
        let (actual, expected) = (self.shard.count_holdings(), &self.tail.held);
        if actual.as_ref() != Ok(expected) {
            return Err(format!("snapshot {epoch} should hold {expected:?}, but holds {actual:?}"));
        }
        self.epoch = Some(epoch);
        Ok(())
    }

    /// Keeps the cold rows of the connected players in `blocks`, which have every row of their objects.
    fn keep_players(&mut self, blocks: Vec<DecodedBlock>, game: &Game) {
        let (mut rows, hot_tags) = (ColdRows::from_blocks(blocks), game.get_hot_tags());
        for player in BTreeSet::from_iter(self.shard.list_nonresident_players()) {
            let mut player_rows = rows.take_object(player).unwrap_or_default();
            if !player_rows.is_empty() {
                player_rows.retain(|(key, _)| !hot_tags.is_hot(player, key.tag));
                self.shard.keep_cold_rows(player, player_rows);
                Arc::make_mut(&mut self.kept_objects).insert(player);
            }
        }
    }

    /// Drops the cold rows of the kept players who are no longer connected. A standby can follow its shards
    /// for hours. The compatibility check must have seen their changes.
    fn drop_departed_players(&mut self, game: &Game) {
        if !self.is_lazy {
            return;
        }
        let (shard, hot_tags) = (&mut self.shard, game.get_hot_tags());
        Arc::make_mut(&mut self.kept_objects).retain(|player| {
            let is_connected = shard.table.indexes.connections.contains_key(player);
            if !is_connected {
                shard.drop_kept_rows(*player, &hot_tags);
            }
            is_connected
        });
    }

    /// Lets the server evict the table's cold rows, once snapshot `min_epoch` is complete.
    fn allow_eviction(&mut self, min_epoch: Epoch, context: &LoadContext) {
        if context.may_evict {
            self.shard.build_resident_set(min_epoch, context.game.get_hot_tags(), context.defects);
        }
    }

    /// Checks that `game` can read every stored value, unless its own build wrote the shard. A world
    /// waits for the last check of a patch's standby, so no check repeats the objects of an earlier one.
    fn check_compatibility(&mut self, context: &LoadContext) -> Result<(), LoadError> {
        let game = &*context.game;
        self.needs_cold_check = false;
        if self.shard.find_new_build(game).is_none() {
            self.needs_cold_check = context.prefetches_players
                && self.shard.list_nonresident_players().next().is_some();
            return Ok(());
        }
        if !self.shard.residency.is_complete() {
            if !context.saves_memory {
                return Err(LoadError::NeedsColdRows);
            }
            if context.prefetches_players {
                self.unchecked_cold_rows.add_objects(self.shard.list_nonresident_players());
            }
            self.needs_cold_check = self.unchecked_cold_rows.choose_objects().is_some();
        }
        let (table, in_flight) = (&self.shard.table, &self.tail.in_flight);
        let report = match self.unchecked_objects.replace(BTreeSet::new()) {
            None => {
                let rows = table.list_rows().map(|(object, key, row)| (object, key, &row[..]));
                CompatibilityReport::check_shard(game, rows, in_flight)
            }
            Some(mut objects) => {
                // The zone's object has the layouts against which the others are checked.
                objects.insert(ObjectId::from_zone(self.shard.id));
                let objects =
                    objects.into_iter().filter_map(|id| Some((id, table.get_object(id)?)));
                let rows = objects.flat_map(|(id, object)| {
                    object.list_rows(RowKey::META).map(move |(key, row)| (id, key, &row[..]))
                });
                CompatibilityReport::check_shard(game, rows, in_flight)
            }
        };
        require_compatibility(report)
    }
}

fn require_compatibility(report: crate::api::Result<CompatibilityReport>) -> Result<(), LoadError> {
    let failure = report.map_err(|error| error.to_string())?.describe_failure();
    failure.map_or(Ok(()), |cause| Err(LoadError::Incompatible(cause)))
}

/// What a job needs to finish an image.
#[derive(Clone)]
struct LoadContext {
    game: Arc<Game>,
    defects: Defects,
    /// The server has a limit for its rows.
    may_evict: bool,
    /// It has a limit or is a standby, so a lazy load keeps no cold row, whatever it must read.
    saves_memory: bool,
    /// The shard is about to run here, and nothing waits for its load yet. It keeps the connected players,
    /// whose actions would otherwise all be misses.
    prefetches_players: bool,
    /// See [`worldcut_protocol::patch::Patch::checked_snapshot`]. It is `None` except on a standby.
    checked_snapshot: Option<Epoch>,
}

enum LoadError {
    /// The stored bytes do not add up. Another replica's may.
    Damaged(String),
    /// The origin's snapshot is unreachable or damaged.
    Origin(String),
    /// This build cannot read the shard, so another try is useless.
    Incompatible(String),
    /// See [`Loader::needs_cold_rows`].
    NeedsColdRows,
}

impl From<String> for LoadError {
    fn from(cause: String) -> Self {
        Self::Damaged(cause)
    }
}

pub(super) struct Loaded {
    loader_id: u64,
    shard: ShardId,
    result: Result<Box<Image>, LoadError>,
}

impl Loader {
    pub(super) fn new(shard: ShardId, origin: Epoch) -> Self {
        let image = Some(Image::new(shard));
        Self {
            id: 0,
            origin,
            image,
            is_undoing: false,
            was_partial: false,
            spare_snapshot: None,
            needs_cold_rows: false,
            was_ready: false,
            download: None,
            failure_count: 0,
            retry_at: Time::ZERO,
            blockage: None,
        }
    }

    /// Returns whether the loader could run `origin` or a later snapshot, and is fetching no other.
    pub(super) fn is_ready(&self) -> bool {
        self.download.is_none() && self.get_epoch() >= Some(self.origin) && !self.needs_cold_check()
    }

    /// Returns whether the loader is on its way from one verified snapshot to a later one.
    pub(super) fn is_following(&self) -> bool {
        self.was_ready && !self.is_ready()
    }

    fn needs_cold_check(&self) -> bool {
        self.image.as_ref().is_some_and(|image| image.needs_cold_check)
    }

    /// Returns whether the loader needs no store to supply the hot rows of snapshot `epoch`.
    pub(super) fn has_snapshot(&self, epoch: Epoch) -> bool {
        self.origin == epoch
            && (self.is_undoing || self.download.is_none() && self.get_epoch() == Some(epoch))
    }

    /// Returns the size of the table's rows, unless a job has it.
    pub(super) fn get_byte_count(&self) -> usize {
        self.image.as_ref().map_or(0, |image| image.shard.table.get_byte_count())
    }

    pub(super) fn is_undoing(&self) -> bool {
        self.is_undoing
    }

    /// Returns whether the image has nonresident objects, also while a job undoes its journals.
    pub(super) fn is_partial(&self) -> bool {
        self.image.as_ref().map_or(self.is_undoing && self.was_partial, |image| {
            !image.shard.residency.is_complete()
        })
    }

    /// Returns the table and its snapshot, if the loader [is ready](Self::is_ready).
    pub(super) fn get_idle_table(&mut self) -> Option<(&mut Shard, Epoch)> {
        let is_ready = self.is_ready();
        let image = self.image.as_mut().filter(|_| is_ready)?;
        Some((&mut image.shard, image.epoch?))
    }

    /// Returns the table if it is a spare copy of `snapshot`.
    pub(super) fn get_spare_table(&self, snapshot: SnapshotRef) -> Option<&Shard> {
        let image = self.image.as_ref().filter(|_| self.spare_snapshot == Some(snapshot))?;
        Some(&image.shard)
    }

    pub(super) fn is_missing(&self) -> bool {
        self.failure_count > 0
            || self.download.as_ref().is_some_and(|download| download.fetch.is_unavailable())
    }

    pub(super) fn handle_refusal(&mut self, now: Time, peer: NodeId) {
        if let Some(Download { fetch, .. }) = &mut self.download {
            fetch.handle_refusal(now, peer);
        }
    }

    fn get_epoch(&self) -> Option<Epoch> {
        self.image.as_ref()?.epoch
    }

    /// Moves the image into a job.
    fn spawn_job(
        &mut self,
        class: JobClass,
        effects: &mut Effects,
        work: impl FnOnce(&mut Image) -> Result<(), LoadError> + Send + 'static,
    ) {
        let (loader_id, Some(mut image)) = (self.id, self.image.take()) else { return };
        effects.spawn(class, move || {
            let (shard, result) = (image.shard.id, work(&mut image).map(|()| image));
            Event(JobResult::Loaded(Loaded { loader_id, shard, result }))
        });
    }

    /// Passes what the fetch has received to up to `batch_count` decoding jobs, and their results
    /// to one job at a time that applies them.
    fn poll_fetch(
        &mut self,
        now: Time,
        context: &LoadContext,
        class: JobClass,
        batch_count: usize,
        effects: &mut Effects,
    ) -> Time {
        let Some(Download { fetch, goal, queue, checked_objects }) = &mut self.download else {
            return Time::MAX;
        };
        let (loader_id, step) = (self.id, self.image.as_ref().and_then(|_| queue.pop_step()));
        let omits_cold_rows = fetch.omits_cold_rows() || context.saves_memory;
        for decode in queue.start_jobs(batch_count, omits_cold_rows, &mut || fetch.take_event()) {
            effects.spawn(class, move || Event(JobResult::Decoded { loader_id, step: decode() }));
        }
        // A new step that needs no decoding causes no further poll.
        let step = step.or_else(|| self.image.as_ref().and_then(|_| queue.pop_step()));
        let (deadline, goal) = (fetch.poll(now, &mut effects.sends), *goal);
        let Some(step) = step else { return deadline };
        let context = context.clone();
        match (step, checked_objects.clone()) {
            (LoadStep::Blocks(blocks), Some(_)) => self.spawn_job(class, effects, move |image| {
                let blocks = blocks.map_err(|error| error.to_string())?;
                if image.shard.find_new_build(&context.game).is_some() {
                    require_compatibility(check_blocks(&context.game, &blocks))?;
                }
                image.keep_players(blocks, &context.game);
                Ok(())
            }),
            // Another store repeats the rows.
            (LoadStep::Restart, Some(_)) => return now,
            (LoadStep::Done, Some(objects)) => {
                self.download = None;
                self.spawn_job(class, effects, move |image| {
                    image.needs_cold_check = false;
                    if image.shard.find_new_build(&context.game).is_some() {
                        image.unchecked_cold_rows.remove_objects(&objects);
                        image.needs_cold_check =
                            image.unchecked_cold_rows.choose_objects().is_some();
                    }
                    image.allow_eviction(goal, &context);
                    Ok(())
                });
            }
            (LoadStep::Blocks(blocks), None) => {
                self.spawn_job(class, effects, move |image| {
                    Ok(image.apply_blocks(blocks, &context.game)?)
                });
            }
            (LoadStep::Restart, None) => {
                // Rows of an earlier snapshot have been overwritten too, so their fetch is void.
                if self.get_epoch().is_some() {
                    self.download = None;
                }
                self.spawn_job(class, effects, |image| {
                    *image = *Image::new(image.shard.id);
                    Ok(())
                });
            }
            (LoadStep::Done, None) => {
                self.download = None;
                self.spawn_job(class, effects, move |image| {
                    image.verify(goal)?;
                    if image.is_lazy {
                        image.shard.mark_nonresident(goal, context.defects);
                        image.kept_objects.iter().for_each(|object| image.shard.mark_kept(*object));
                    }
                    if context.checked_snapshot == Some(goal) {
                        image.unchecked_cold_rows = UncheckedRows::Listed(BTreeSet::new());
                    }
                    image.check_compatibility(&context)?;
                    image.drop_departed_players(&context.game);
                    image.allow_eviction(goal, &context);
                    Ok(())
                });
            }
        }
        deadline
    }
}

impl Server {
    pub(super) fn handle_fetched(&mut self, now: Time, from: NodeId, reply: FetchReply) {
        if let Some(download) = self.find_download(reply.fetch_id) {
            download.fetch.handle_reply(now, from, reply);
        } else if let Some(read) = self.run.rewrite.get_read().filter(|it| it.id == reply.fetch_id)
        {
            read.fetch.handle_reply(now, from, reply);
        } else {
            self.run.cold.handle_reply(now, from, reply);
        }
    }

    pub(super) fn handle_decoded(&mut self, loader_id: u64, step: DecodedStep) {
        if let Some(download) = self.find_download(loader_id) {
            download.queue.handle_decoded(step);
        } else if let Some(read) = self.run.cold.find_read(loader_id) {
            read.queue.handle_decoded(step);
        } else if let Some(read) = self.run.rewrite.get_read().filter(|it| it.id == loader_id) {
            read.queue.handle_decoded(step);
        }
    }

    fn find_download(&mut self, loader_id: u64) -> Option<&mut Download> {
        self.loaders.values_mut().find(|loader| loader.id == loader_id)?.download.as_mut()
    }

    /// Returns `owned` to snapshot `base` in a job, and then activates it like a loaded shard.
    pub(super) fn start_undoing(
        &mut self,
        mut owned: OwnedShard,
        base: Epoch,
        effects: &mut Effects,
    ) {
        let (shard, defects) = (owned.shard.id, self.config.defects);
        let mut loader = Loader {
            id: self.generate_id(),
            is_undoing: true,
            was_partial: !owned.shard.residency.is_complete(),
            spare_snapshot: Some(self.executor.lineage.locate(base)),
            ..Loader::new(shard, base)
        };
        loader.spawn_job(JobClass::Urgent, effects, move |image| {
            let tail = Tail::clone(&owned.roll_back(base, defects));
            // A spare copy may go on to load the layers of a handoff.
            owned.shard.table.close_journal();
            (image.shard, image.tail, image.epoch) = (owned.shard, tail, Some(base));
            Ok(())
        });
        self.loaders.insert(shard, loader);
    }

    pub(super) fn handle_loaded(&mut self, now: Time, loaded: Loaded, effects: &mut Effects) {
        let Loaded { loader_id, shard, result } = loaded;
        let Some(loader) = self.loaders.get_mut(&shard).filter(|loader| loader.id == loader_id)
        else {
            return free_image(result.ok(), effects);
        };
        match result {
            Ok(image) => (loader.image, loader.is_undoing) = (Some(image), false),
            Err(LoadError::NeedsColdRows) => {
                *loader = Loader { needs_cold_rows: true, ..Loader::new(shard, loader.origin) };
            }
            Err(error) => {
                let (failure_count, mut retry_at) = (loader.failure_count + 1, now + RETRY_DELAY);
                let blockage = match error {
                    LoadError::Damaged(cause) => {
                        tracing::error!(%shard, cause, "cannot load a shard from the archive");
                        None
                    }
                    LoadError::NeedsColdRows => None,
                    LoadError::Origin(cause) => Some(LoadFailure::Import { shard, cause }),
                    LoadError::Incompatible(cause) => {
                        retry_at = Time::MAX;
                        Some(LoadFailure::IncompatibleBuild { shard, cause })
                    }
                };
                blockage.iter().for_each(|blockage| tracing::error!("{blockage}"));
                self.reporter.request_status();
                let reset = Loader::new(shard, loader.origin);
                *loader = Loader { failure_count, retry_at, blockage, ..reset };
            }
        }
        if loader.is_ready() {
            tracing::info!(%shard, "loaded snapshot {}", loader.get_epoch().unwrap_or_default());
            (loader.failure_count, loader.blockage, loader.was_ready) = (0, None, true);
            self.reporter.request_status();
        }
    }

    pub(super) fn poll_loaders(
        &mut self,
        now: Time,
        placement: &Placement,
        effects: &mut Effects,
    ) -> Time {
        if self.loaders.is_empty() {
            return Time::MAX;
        }
        let (mut deadline, mut fetch_count) = (Time::MAX, 0);
        let (mut context, mut may_create) = (self.get_load_context(), self.may_create_shard());
        let downloads = self.loaders.values().filter(|loader| loader.download.is_some());
        let download_count = downloads.count().max(1);
        let batch_count = DECODED_BATCH_COUNT.div_ceil(download_count);
        for (shard, mut loader) in std::mem::take(&mut self.loaders) {
            let is_owned = self.executor.owns_shard(shard);
            // A handoff's target stays at the preload until the source's last snapshot is complete.
            let handoff = placement.find_move(shard).map(|(handoff, _)| handoff);
            let last = handoff.map_or(Some(placement.base), |handoff| handoff.last_epoch);
            let last = last.filter(|last| is_owned && *last <= self.executor.complete);
            let is_new = loader.get_epoch().is_none() && loader.failure_count == 0;
            let checked = context.checked_snapshot.filter(|_| is_new);
            let goal = last.or(checked).unwrap_or(loader.origin);

            let is_idle = loader.download.is_none() && loader.image.is_some();
            if is_idle && loader.get_epoch() == Some(goal) && loader.needs_cold_check() {
                if fetch_count < MAX_CONCURRENT_FETCHES {
                    self.start_cold_check(&mut loader, shard, goal, placement);
                }
            } else if is_idle && loader.get_epoch() == Some(goal) {
                if let Some(image) = loader.image.take_if(|_| last.is_some()) {
                    self.include_in_rewrite(shard);
                    self.activate_shard(OwnedShard::new(image.shard, goal, image.tail), goal);
                    deadline = if goal == 0 && context.may_evict { now } else { deadline };
                    continue;
                }
            } else if is_idle && now < loader.retry_at {
                deadline = deadline.min(loader.retry_at);
            } else if is_idle && fetch_count < MAX_CONCURRENT_FETCHES && (goal != 0 || may_create) {
                may_create &= !context.may_evict;
                self.start_loading(&mut loader, shard, goal, placement, effects);
            }
            // The job that creates a shard has a copy of all owners, so thousands would stall this thread.
            let is_creating = goal == 0 && loader.image.is_none();
            fetch_count += usize::from(loader.download.is_some() || is_creating);
            let is_awaited = is_owned || self.run.is_paused;
            if let Some(Download { fetch, checked_objects, .. }) = &mut loader.download {
                let is_listed = matches!(checked_objects, Some(ObjectSet::Listed(_)));
                fetch.set_urgent(
                    is_awaited && checked_objects.is_some() || is_listed && handoff.is_some(),
                );
                fetch.add_stores(placement.get_group(shard).list_holders());
                // Only during a handoff's preload do snapshots complete, and so need short queues.
                let is_following = self.run.is_standby && !self.run.is_paused;
                if last.is_some() || handoff.is_none() && !is_following {
                    fetch.share_max_window(download_count);
                }
            }
            let class = if is_awaited { JobClass::Urgent } else { JobClass::Background };
            context.prefetches_players = match handoff.filter(|_| self.run.is_member) {
                Some(handoff) => handoff.last_epoch.is_none() && self.stream_delay.is_zero(),
                None => self.run.is_standby && !self.run.is_paused,
            };
            deadline = deadline.min(loader.poll_fetch(now, &context, class, batch_count, effects));
            // A handoff's target would have to fetch the rows again after the source's last cut.
            let needs_stream = self.run.is_member && handoff.is_none() && loader.is_partial();
            self.loaders.insert(shard, loader);
            if needs_stream {
                self.start_cold_loading(shard);
            }
        }
        deadline
    }

    fn get_load_context(&self) -> LoadContext {
        let may_evict = self.get_resident_limit().is_some();
        LoadContext {
            game: self.game.clone(),
            defects: self.config.defects,
            may_evict,
            saves_memory: may_evict || self.run.is_standby,
            prefetches_players: false,
            checked_snapshot: (self.get_standby_placement())
                .and_then(|placement| placement.patch.as_ref()?.checked_snapshot),
        }
    }

    pub(super) fn may_load_lazily(&self) -> bool {
        self.config.settings.server.load_lazily && self.game.allows_lazy_loading()
    }

    /// A shard is created whole. A server with a limit therefore creates one at a time, and waits for the
    /// early bases that let it evict the rows of the others.
    fn may_create_shard(&self) -> bool {
        let is_busy = |loader: &Loader| loader.image.as_ref().is_none_or(|it| it.epoch.is_some());
        self.get_resident_limit().is_none()
            || !self.loaders.values().any(is_busy) && !self.needs_early_base()
    }

    fn start_cold_check(
        &mut self,
        loader: &mut Loader,
        shard: ShardId,
        goal: Epoch,
        placement: &Placement,
    ) {
        let image = loader.image.as_ref().expect("the loader is idle");
        let objects = match image.shard.find_new_build(&self.game) {
            Some(_) => image.unchecked_cold_rows.choose_objects(),
            None => UncheckedRows::Listed(image.shard.list_nonresident_players().collect())
                .choose_objects(),
        };
        let Some(objects) = objects else { return };
        loader.id = self.generate_id();
        let stores = rank_stores(self.config.id, shard, loader.failure_count, placement);
        // An index is cold, and is checked against its component, which may be hot.
        let query = RowQuery::new(objects.clone(), RowFilter::All, goal);
        let fetch = Fetch::new(loader.id, shard, 0, placement.lineage.locate(goal), stores);
        let (fetch, queue) =
            (fetch.with_selection(Selection::Rows(query)), DecodeQueue::new(0, None));
        loader.download = Some(Download { fetch, goal, queue, checked_objects: Some(objects) });
    }

    fn start_loading(
        &mut self,
        loader: &mut Loader,
        shard: ShardId,
        goal: Epoch,
        placement: &Placement,
        effects: &mut Effects,
    ) {
        loader.id = self.generate_id();
        if goal != 0 {
            loader.spare_snapshot = None;
            let is_lazy = self.prepare_image(loader, shard, placement, effects);
            let stores = rank_stores(self.config.id, shard, loader.failure_count, placement);
            // Compaction or repair may have left a store with only a base that is past the preload.
            let origins = [0].into_iter().chain(loader.get_epoch()).collect();
            let fetch = Fetch::from_origins(
                loader.id,
                shard,
                origins,
                placement.lineage.locate(goal),
                stores,
            );
            let hot_tags = is_lazy.then(|| self.game.get_hot_tags());
            let image = loader.image.as_ref().expect("the loader is idle");
            let selected_tags = hot_tags.clone().filter(|_| {
                !image.unchecked_cold_rows.tracks_changes() && image.kept_objects.is_empty()
            });
            let fetch = fetch.with_selection(selected_tags.map_or(Selection::All, Selection::Hot));
            let mut queue = DecodeQueue::new(goal, hot_tags);
            queue.kept_objects = image.kept_objects.clone();
            loader.download = Some(Download { fetch, goal, queue, checked_objects: None });
            return;
        }
        let (context, owners) = (self.get_load_context(), self.executor.owners.clone());
        let mut histories = placement.lineage.list_histories().iter();
        let is_restored = histories.any(|history| history.cause == Cause::Restore);
        if is_restored != self.origin_reader.is_some() {
            let cause = describe_origin_mismatch(self.config.id, is_restored);
            return loader
                .spawn_job(JobClass::Background, effects, |_| Err(LoadError::Origin(cause)));
        }
        if let Some(read_origin) = self.origin_reader.clone() {
            return loader.spawn_job(JobClass::Background, effects, move |image| {
                let read = read_origin(shard, &mut |blocks| {
                    let mut blocks = blocks.iter().map(|block| DecodedBlock::decode(block, true));
                    blocks.try_for_each(|block| {
                        image.apply_blocks(block.map(|it| vec![it]), &context.game)
                    })
                });
                read.and_then(|()| image.verify(0)).map_err(LoadError::Origin)?;
                image.allow_eviction(1, &context);
                image.check_compatibility(&context)
            });
        }
        let executor =
            Executor::new(self.config.id, self.executor.map, shard.0.into(), self.config.defects);
        let mut executor = Executor { owners, ..executor };
        executor.process.unix_time = self.executor.process.unix_time;
        loader.spawn_job(JobClass::Background, effects, move |image| {
            (image.shard, image.tail) = Shard::create(shard, &context.game, executor);
            image.allow_eviction(1, &context);
            image.epoch = Some(0);
            Ok(())
        });
    }

    /// Returns whether the next fetch of `loader` is lazy. Deltas apply only to a table that has all
    /// of its cold rows or none, so any other one is discarded.
    fn prepare_image(
        &self,
        loader: &mut Loader,
        shard: ShardId,
        placement: &Placement,
        effects: &mut Effects,
    ) -> bool {
        let image = loader.image.as_mut().expect("the loader is idle");
        if image.epoch.is_some() {
            let residency = &image.shard.residency;
            if image.is_lazy && !residency.has_installed_objects() {
                return true;
            } else if residency.is_complete() {
                image.is_lazy = false;
                return false;
            }
            free_image(loader.image.replace(Image::new(shard)), effects);
        }
        // A move that only balances has the time to spare its players every miss.
        let is_urgent = placement.find_move(shard).is_none_or(|(it, _)| it.is_evacuation);
        (is_urgent || self.get_load_context().saves_memory)
            && !loader.needs_cold_rows
            && self.may_load_lazily()
    }

    /// Drops the loaders that `is_needed` rejects. Spare copies among them are retained.
    pub(super) fn retain_loaders(
        &mut self,
        effects: &mut Effects,
        is_needed: impl Fn(ShardId, &Loader) -> bool,
    ) {
        let dropped = self.loaders.extract_if(.., |shard, loader| !is_needed(*shard, loader));
        for (_, loader) in Vec::from_iter(dropped) {
            match (loader.image, loader.spare_snapshot) {
                (Some(image), Some(snapshot)) => self.retain_copy(image.shard, snapshot, effects),
                (image, _) => free_image(image, effects),
            }
        }
    }
}

/// Says why `server` and the leader disagree on whether the world comes from a backup.
fn describe_origin_mismatch(server: NodeId, is_restored: bool) -> String {
    match is_restored {
        true => format!(
            "the world comes from a backup, but the directory of {server} has no origin.json; \
             copy that file there, and restart {server}"
        ),
        false => format!(
            "the directory of {server} has origin.json, but the leader's has none, so it has begun \
             a new world; run `backup restore` again, and give every host the whole directory"
        ),
    }
}

fn free_image(image: Option<Box<Image>>, effects: &mut Effects) {
    let byte_count = image.as_ref().map_or(0, |image| image.shard.table.get_byte_count());
    free_value(image, byte_count, effects);
}

/// Orders the holders of `shard`: this machine's store first, then the others in an order that
/// differs between shards, and last those on a machine that may be down or slow: it has no shard
/// left, or it is that of the shard's current owner.
pub(super) fn rank_stores(
    server: NodeId,
    shard: ShardId,
    failure_count: usize,
    placement: &Placement,
) -> Vec<NodeId> {
    let (topology, group) = (&placement.topology, placement.get_group(shard));
    let share_machine =
        |node: &NodeId, store: &NodeId| topology.get_machine(*node) == topology.get_machine(*store);
    let has_shards = |store: &NodeId| {
        let mut servers = placement.members.keys().filter(|it| share_machine(it, store));
        servers.any(|server| placement.shards.iter().any(|it| it.server == *server))
    };
    let owner = &placement.shards[shard.to_index()].server;
    let is_trusted = |store: &NodeId| has_shards(store) && !share_machine(owner, store);
    let (mut stores, lost): (Vec<_>, Vec<_>) = group.list_holders().partition(is_trusted);
    // If the lost stores rotated too, the one after them would serve their turns as well.
    let first_index = shard.to_index() % stores.len().max(1);
    stores.rotate_left(first_index);
    stores.extend(lost);
    stores.sort_by_key(|store| !share_machine(&server, store));
    let store_count = stores.len();
    stores.rotate_left(failure_count % store_count);
    stores
}
