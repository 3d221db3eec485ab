//! Collects the entries of a query from several stores, each of which may have gaps or be silent.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{Batch, Coverage};
use crate::ids::{Epoch, NodeId, Role, ShardId};
use crate::node::Time;
use crate::placement::Placement;
use crate::protocol::Message;
use crate::protocol::transfers::{
    Excerpt, KeyFilter, LogPosition, Query, TransferReply, TransferReplyBody, TransferRequest,
};

/// The time after which a request is repeated, and its shards are also requested elsewhere.
const RETRY_PERIOD: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Source {
    /// The shards of which the store holds a replica.
    shards: BTreeSet<ShardId>,
    /// What the store has been found to lack.
    lacking: Coverage,
    /// Where a query by key continues, or `None` once it has finished.
    position: Option<LogPosition>,
    request: Option<PendingRequest>,
    /// It was given up, so it may have what is missing.
    is_silent: bool,
    /// The lowest [`Excerpt::pending_epoch`] in its replies since it last finished the query.
    pending_epoch: Option<Epoch>,
    /// The start of the first request for which it had yet to extract missing epochs, or that was
    /// still in progress at its timeout.
    pending_start_time: Option<Time>,
    /// The last [`Excerpt::unreadable`].
    unreadable: Coverage,
}

struct PendingRequest {
    request: TransferRequest,
    start_time: Time,
    retry_time: Time,
    /// When the last repeat before a [`TransferReplyBody::InProgress`] was sent.
    progress_time: Option<Time>,
}

/// The client of [`TransferRequest`]s. It has no clock and no socket.
pub struct Reader {
    id: u64,
    sequence: u64,
    filter: Option<KeyFilter>,
    min_epoch: Epoch,
    missing: Coverage,
    /// See [`Placement::disputed_epochs`]. These stay missing unless a store has an entry of them.
    disputed: Coverage,
    sources: BTreeMap<NodeId, Source>,
    timeout: Duration,
    /// How long a source is asked again while it has yet to extract missing epochs.
    pending_timeout: Duration,
    max_request_count: usize,
    expired_epoch: Epoch,
    aged_epoch: Epoch,
}

impl Reader {
    /// Reads all entries of the complete `epochs`. It asks a store that holds no replica of a shard
    /// only if the holders have gaps, and gives a store up when that is silent for `timeout`.
    pub fn new(id: u64, epochs: Coverage, placement: &Placement, timeout: Duration) -> Self {
        let stores = placement.topology.nodes.keys().filter(|node| node.role == Role::Store);
        let mut sources = BTreeMap::from_iter(stores.map(|store| {
            (*store, Source { position: Some(LogPosition::default()), ..Source::default() })
        }));
        for shard in placement.topology.map.list_shards() {
            for store in placement.get_group(shard).list_holders() {
                sources.entry(store).and_modify(|source| _ = source.shards.insert(shard));
            }
        }
        Self {
            id,
            sequence: 0,
            filter: None,
            min_epoch: epochs.find_last_epoch(),
            missing: epochs,
            disputed: placement.build_disputed_coverage(),
            sources,
            timeout,
            pending_timeout: timeout,
            max_request_count: usize::MAX,
            expired_epoch: 0,
            aged_epoch: 0,
        }
    }

    /// Reads only the entries that match `filter`. All stores are asked at
    /// once, so an entry can arrive several times, and can be of an epoch that was not requested.
    pub fn with_key(self, filter: KeyFilter) -> Self {
        Self { filter: Some(filter), ..self }
    }

    /// Waits for `pending_timeout`, and not for the reader's timeout, while a store answers that it has yet
    /// to extract missing epochs, or that a query is in progress.
    pub fn with_pending_timeout(self, pending_timeout: Duration) -> Self {
        Self { pending_timeout, ..self }
    }

    /// Reads on behalf of `store`: from one source at a time, and only from holders of the shards and
    /// from `other_sources`.
    pub fn for_repair(mut self, store: NodeId, other_sources: &BTreeSet<NodeId>) -> Self {
        let shards = BTreeSet::from_iter(self.missing.list_spans().map(|span| span.shard));
        self.sources.retain(|id, source| {
            *id != store && (other_sources.contains(id) || !source.shards.is_disjoint(&shards))
        });
        // A gap that never closes would keep a damaged segment. Other readers still distrust the copy.
        Self { max_request_count: 1, disputed: Coverage::default(), ..self }
    }

    /// Returns the requested epochs that no store has supplied yet.
    pub fn get_missing(&self) -> &Coverage {
        &self.missing
    }

    /// Returns the highest epoch that has expired at any store that has answered.
    pub fn get_expired_epoch(&self) -> Epoch {
        self.expired_epoch
    }

    /// Returns whether every missing epoch has exceeded the maximum age.
    pub fn is_missing_too_old(&self) -> bool {
        self.missing.find_last_epoch() <= self.aged_epoch
    }

    /// Lists the stores that may still supply missing epochs: those that were given up, and those that cannot
    /// read a file. Any store counts, since one keeps its records when it leaves a group.
    pub fn list_possible_sources(&self) -> impl Iterator<Item = NodeId> {
        let missing = self.missing.clip(self.aged_epoch + 1..=Epoch::MAX);
        let sources = self.sources.iter().filter(move |(_, source)| {
            !missing.is_empty() && source.is_silent
                || !missing.intersect(&source.unreadable).is_empty()
        });
        sources.map(|(store, _)| *store)
    }

    /// Lists the silent holders that were given up while they were still extracting or searching.
    pub fn list_pending_holders(&self) -> impl Iterator<Item = NodeId> {
        self.list_silent_holders().filter(|store| self.sources[store].pending_start_time.is_some())
    }

    /// Lists the stores that were given up, and hold a replica of a shard with missing epochs.
    pub fn list_silent_holders(&self) -> impl Iterator<Item = NodeId> {
        let has_missing =
            |source: &Source| self.missing.list_spans().any(|it| source.shards.contains(&it.shard));
        let sources = self.sources.iter().filter(move |(_, it)| it.is_silent && has_missing(it));
        sources.map(|(store, _)| *store)
    }

    /// Lists the stores that were not given up. After the last poll each is known to lack what is missing.
    pub fn list_responsive_sources(&self) -> impl Iterator<Item = NodeId> {
        self.sources.iter().filter(|(_, source)| !source.is_silent).map(|(store, _)| *store)
    }

    /// Sends the requests that are due. Returns the time of the next call, or `None` if nothing is
    /// missing or no store can supply the rest.
    pub fn poll(&mut self, now: Time, sends: &mut Vec<(NodeId, Message)>) -> Option<Time> {
        if self.missing.is_empty() {
            return None;
        }
        for source in self.sources.values_mut() {
            let Some(PendingRequest { start_time, progress_time, .. }) = source.request else {
                continue;
            };
            let is_answering = now < progress_time.unwrap_or(start_time) + self.timeout;
            if !is_answering || now >= start_time + self.timeout.max(self.pending_timeout) {
                (source.request, source.is_silent) = (None, true);
                source.pending_start_time =
                    source.pending_start_time.or(is_answering.then_some(start_time));
            }
        }
        self.start_requests(now, true);
        if self.sources.values().all(|source| source.request.is_none()) {
            self.start_requests(now, false);
        }
        let requests = self.sources.iter_mut();
        let requests = requests.filter_map(|(store, it)| Some((*store, it.request.as_mut()?)));
        let retry_times = requests.map(|(store, pending)| {
            if now >= pending.retry_time {
                pending.retry_time = now + RETRY_PERIOD;
                sends.push((store, Message::TransferRequest(Box::new(pending.request.clone()))));
            }
            pending.retry_time
        });
        retry_times.min()
    }

    /// Gives each idle source a request, for only its own shards if `needs_replica`.
    fn start_requests(&mut self, now: Time, needs_replica: bool) {
        let pending = self.sources.values().filter_map(|source| source.request.as_ref());
        let recent = pending.filter(|pending| now < pending.start_time + RETRY_PERIOD);
        let mut request_count = recent.clone().count();
        let mut unrequested =
            self.missing.subtract(&Coverage::from_union(recent.filter_map(|pending| {
                match &pending.request.query {
                    Query::Epochs(epochs) => Some(epochs),
                    _ => None,
                }
            })));
        // The first source gets most of the work, so readers start at different ones.
        let mut sources = Vec::from_iter(self.sources.values_mut());
        let first_index = self.id as usize % sources.len().max(1);
        sources.rotate_left(first_index);
        for source in sources.into_iter().filter(|it| it.request.is_none() && !it.is_silent) {
            let query = match (self.filter, source.position) {
                _ if request_count >= self.max_request_count => break,
                (Some(_), None) => continue,
                (Some(filter), Some(start)) => Query::Key { filter, start },
                (None, _) => {
                    let spans = unrequested.list_spans();
                    let spans =
                        spans.filter(|it| !needs_replica || source.shards.contains(&it.shard));
                    let epochs = Coverage::from_iter(spans).subtract(&source.lacking);
                    if epochs.is_empty() {
                        continue;
                    }
                    if needs_replica {
                        unrequested = unrequested.subtract(&epochs);
                    }
                    Query::Epochs(epochs)
                }
            };
            (self.sequence, request_count) = (self.sequence + 1, request_count + 1);
            let Self { id: reader_id, sequence, min_epoch, .. } = *self;
            let request = TransferRequest { reader_id, sequence, min_epoch, query };
            source.request = Some(PendingRequest {
                request,
                start_time: now,
                retry_time: now,
                progress_time: None,
            });
        }
    }

    /// Returns the entries of `reply`. Without a key, no epoch is returned twice.
    pub fn handle_reply(&mut self, store: NodeId, reply: TransferReply) -> Option<Batch> {
        let source = self.sources.get_mut(&store).filter(|_| reply.reader_id == self.id)?;
        let pending = source.request.as_mut().filter(|it| it.request.sequence == reply.sequence)?;
        if let TransferReplyBody::InProgress = reply.body {
            pending.progress_time = Some(pending.retry_time.saturating_sub(RETRY_PERIOD));
        }
        let TransferReplyBody::Entries(excerpt) = reply.body else { return None };
        let Excerpt { batch, next, expired_epoch, aged_epoch, pending_epoch, unreadable } = excerpt;
        let PendingRequest { request, start_time, .. } = source.request.take()?;
        self.expired_epoch = self.expired_epoch.max(expired_epoch);
        self.aged_epoch = self.aged_epoch.max(aged_epoch);
        (source.position, source.unreadable) = (next, unreadable);
        source.pending_epoch = source.pending_epoch.into_iter().chain(pending_epoch).min();
        let (requested, mut batch) = match request.query {
            Query::Epochs(epochs) => (Some(epochs), batch.restrict(&self.missing).ok()),
            _ => (None, Some(batch)),
        };
        if let Some(batch) = &mut batch {
            let covered = batch.coverage.clone();
            batch.remove_unproven_coverage(&self.disputed);
            // Otherwise the next request would get the same reply.
            let unproven = covered.subtract(&batch.coverage);
            source.lacking = Coverage::from_union([&source.lacking, &unproven]);
            self.missing = self.missing.subtract(&batch.coverage);
        }
        if next.is_some() && batch.is_some() {
            return batch;
        }
        let requested = requested.map_or(self.missing.clone(), |it| it.intersect(&self.missing));
        let pending =
            requested.clip(source.pending_epoch.take().unwrap_or(Epoch::MAX)..=Epoch::MAX);
        source.lacking = Coverage::from_union([&source.lacking, &requested.subtract(&pending)]);
        if pending.is_empty() {
            source.pending_start_time = None;
        } else {
            // The store delays each such reply, so the next request can follow at once.
            let pending_start_time = *source.pending_start_time.get_or_insert(start_time);
            source.is_silent |= start_time >= pending_start_time + self.pending_timeout;
            source.position = Some(LogPosition::default());
        }
        batch
    }

    /// Gives up `store`, whose process is not running.
    pub fn handle_refusal(&mut self, store: NodeId) {
        if let Some(source) = self.sources.get_mut(&store) {
            source.is_silent |= source.request.take().is_some();
        }
    }
}
