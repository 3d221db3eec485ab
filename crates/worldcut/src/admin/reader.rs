//! Streams a snapshot from the stores, a few shards at a time.

use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{Stream, StreamExt, stream};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::task::AbortOnDropHandle;
use worldcut_protocol::archive::{
    Block, Fetch, FetchEvent, HotTags, ObjectSet, RowFilter, RowQuery, Selection, ShardImage,
};
use worldcut_protocol::audit::Ledger;
use worldcut_protocol::ids::{Epoch, NodeId, ObjectId, ShardId};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest, SnapshotInfo};

use super::client::{AdminClient, describe_unexpected};
use super::connection::Incoming;
use super::records::{ObjectRecord, Record, RecordDecoder};

/// A pin lasts a minute, so several renewals in a row may fail.
const PIN_RENEWAL_PERIOD: Duration = Duration::from_secs(10);
/// How long a shard may be unavailable. It covers the restart of a store.
const UNAVAILABLE_TIMEOUT: Duration = Duration::from_secs(20);
/// The most shards in memory at a time.
const MAX_CONCURRENT_SHARDS: usize = 12;

/// A snapshot that stays readable until the last clone of this value is dropped.
#[derive(Clone)]
pub struct SnapshotReader {
    pub(super) admin: AdminClient,
    pub(crate) placement: Arc<Placement>,
    snapshot: SnapshotInfo,
    owners: Arc<[NodeId]>,
    shards: Arc<[ShardId]>,
    _pin_renewal: Arc<AbortOnDropHandle<()>>,
}

/// Accumulates the blocks of a fetch.
trait BlockSink: Default + Send + 'static {
    fn add_blocks(&mut self, blocks: Vec<Block>) -> Result<()>;
}

impl BlockSink for ShardImage {
    fn add_blocks(&mut self, blocks: Vec<Block>) -> Result<()> {
        Ok(blocks.iter().try_for_each(|block| self.apply_block(block))?)
    }
}

/// A shard without its components, except those of its zone object.
#[derive(Default)]
struct HotImage(ShardImage);

impl BlockSink for HotImage {
    fn add_blocks(&mut self, blocks: Vec<Block>) -> Result<()> {
        let hot_tags = HotTags::default();
        Ok(blocks.iter().try_for_each(|block| self.0.apply_hot_changes(block, &hot_tags))?)
    }
}

/// What to fetch of one shard.
struct ShardQuery {
    origins: Vec<Epoch>,
    selection: Selection,
}

impl From<Selection> for ShardQuery {
    fn from(selection: Selection) -> Self {
        Self { origins: vec![0], selection }
    }
}

impl BlockSink for Vec<Block> {
    fn add_blocks(&mut self, blocks: Vec<Block>) -> Result<()> {
        self.extend(blocks);
        Ok(())
    }
}

impl AdminClient {
    /// Keeps the newest complete snapshot readable for a minute, or seconds if disk space is limited.
    pub async fn pin_newest_snapshot(&self) -> Result<SnapshotInfo> {
        match self.send_request(AdminRequest::PinSnapshot { id: None }).await? {
            AdminReply::Pinned { snapshot, .. } => Ok(snapshot),
            reply => Err(describe_unexpected(reply)),
        }
    }

    /// Pins snapshot `id`, or the newest complete one, for as long as the reader exists.
    pub async fn open_snapshot(&self, id: Option<Epoch>) -> Result<SnapshotReader> {
        let id = match id {
            Some(id) => id,
            None => self.pin_newest_snapshot().await?.id,
        };
        let reply = self.send_request(AdminRequest::PinSnapshot { id: Some(id) }).await?;
        let AdminReply::Pinned { snapshot, owners, placement } = reply else {
            return Err(describe_unexpected(reply));
        };
        self.connection.set_topology(placement.topology.clone());
        let renewal = tokio::spawn(renew_pin(self.clone(), snapshot.id));
        Ok(SnapshotReader {
            admin: self.clone(),
            shards: placement.topology.map.list_shards().collect(),
            placement,
            snapshot,
            owners: owners.into(),
            _pin_renewal: Arc::new(AbortOnDropHandle::new(renewal)),
        })
    }
}

async fn renew_pin(admin: AdminClient, id: Epoch) {
    loop {
        sleep(PIN_RENEWAL_PERIOD).await;
        // If the pin expires, the reader finds shards unavailable and reports that.
        let _ = admin.send_request(AdminRequest::PinSnapshot { id: Some(id) }).await;
    }
}

impl SnapshotReader {
    /// Returns the snapshot that this reader reads.
    pub fn get_snapshot(&self) -> &SnapshotInfo {
        &self.snapshot
    }

    /// Limits the reader to some shards. Its ledger is then the sum of theirs, which need not
    /// balance their objects.
    pub fn select_shards(self, is_selected: impl Fn(ShardId) -> bool) -> Self {
        let shards = self.shards.iter().copied().filter(|shard| is_selected(*shard)).collect();
        Self { shards, ..self }
    }

    /// Calls `visit` for each object and message, without payloads, and last for the ledger.
    pub async fn visit_records(&self, mut visit: impl FnMut(Record)) -> Result<()> {
        let consume = |records: Vec<_>| {
            records.into_iter().for_each(&mut visit);
            Ok(())
        };
        self.collect_records(false, Vec::push, consume).await
    }

    /// Writes every record as one line of JSON.
    pub async fn export_json_lines(&self, has_payload: bool, mut output: impl Write) -> Result<()> {
        let push_line = |buffer: &mut Vec<u8>, record: Record| {
            serde_json::to_writer(&mut *buffer, &record).expect("records are valid JSON");
            buffer.push(b'\n');
        };
        self.collect_records(has_payload, push_line, |lines| Ok(output.write_all(&lines)?)).await?;
        Ok(output.flush()?)
    }

    /// Builds one batch per shard with `push`, in parallel, and a last batch for the ledger.
    async fn collect_records<B: Default + Send + 'static>(
        &self,
        has_payload: bool,
        push: fn(&mut B, Record),
        mut consume: impl FnMut(B) -> Result<()>,
    ) -> Result<()> {
        let build_batch = |reader: Self, shard| async move {
            let image = match has_payload {
                true => reader.read_shard(shard).await?,
                false => reader.read_hot_rows(shard).await?,
            };
            let decode = move || {
                let mut batch = B::default();
                let visit = |record| push(&mut batch, record);
                let mut decoder = RecordDecoder { owners: &reader.owners, has_payload, visit };
                decoder.decode_shard(shard, &image)?;
                Ok((batch, image.tail.summary.ledger))
            };
            spawn_blocking(decode).await?
        };
        let mut ledger = Ledger::default();
        let consume_shard = |(batch, shard_ledger): (B, Arc<Ledger>)| {
            ledger.add_ledger(&shard_ledger);
            consume(batch)
        };
        self.map_shards(build_batch, consume_shard).await?;
        let mut batch = B::default();
        push(&mut batch, Record::Ledger((&ledger).into()));
        consume(batch)
    }

    /// Calls `visit` for each object of `image`, with its payload.
    pub(super) fn visit_objects(
        &self,
        shard: ShardId,
        image: &ShardImage,
        mut visit: impl FnMut(ObjectRecord),
    ) -> Result<()> {
        let visit = |record| {
            if let Record::Object(object) = record {
                visit(object);
            }
        };
        RecordDecoder { owners: &self.owners, has_payload: true, visit }.decode_shard(shard, image)
    }

    /// Runs `process` for several shards at once, and passes the results on in shard order.
    pub(crate) async fn map_shards<T: Send + 'static, F>(
        &self,
        process: impl Fn(Self, ShardId) -> F,
        mut consume: impl FnMut(T) -> Result<()>,
    ) -> Result<()>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let mut results = std::pin::pin!(self.stream_shards(process)?);
        while let Some(result) = results.next().await {
            consume(result?)?;
        }
        Ok(())
    }

    /// Like [`Self::map_shards`], for a consumer that awaits.
    pub(crate) fn stream_shards<T: Send + 'static, F>(
        &self,
        process: impl Fn(Self, ShardId) -> F,
    ) -> Result<impl Stream<Item = Result<T>>>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let concurrency = std::thread::available_parallelism()?.get().min(MAX_CONCURRENT_SHARDS);
        let spawn = move |shard| AbortOnDropHandle::new(tokio::spawn(process(self.clone(), shard)));
        let results = stream::iter(self.shards.to_vec()).map(spawn).buffered(concurrency + 1);
        self.admin.progress.set_length(self.shards.len() as u64);
        self.admin.progress.set_position(0);
        Ok(results.map(|result| {
            self.admin.progress.inc(1);
            result?
        }))
    }

    /// Reads `shard` from whichever replica can supply it.
    pub async fn read_shard(&self, shard: ShardId) -> Result<ShardImage> {
        self.read_path(shard, Selection::All.into()).await
    }

    /// Reads the engine's rows of `shard`, the rows of its zone object, and its tail.
    pub(super) async fn read_hot_rows(&self, shard: ShardId) -> Result<ShardImage> {
        let query = Selection::Hot(HotTags::default()).into();
        Ok(self.read_path::<HotImage>(shard, query).await?.0)
    }

    /// Reads the rows that `shard` has of `objects`, and its tail.
    pub(super) async fn read_objects(
        &self,
        shard: ShardId,
        objects: &[ObjectId],
    ) -> Result<ShardImage> {
        let objects = ObjectSet::Listed(objects.to_vec());
        let query = RowQuery::new(objects, RowFilter::All, self.snapshot.id);
        self.read_path(shard, Selection::Rows(query).into()).await
    }

    pub(super) async fn read_zone_object(&self, shard: ShardId) -> Result<ShardImage> {
        self.read_objects(shard, &[ObjectId::from_zone(shard)]).await
    }

    /// Returns the blocks of the smallest path that leads `shard` here from one of `origins`.
    pub(crate) async fn read_blocks(
        &self,
        shard: ShardId,
        origins: Vec<Epoch>,
    ) -> Result<Vec<Block>> {
        self.read_path(shard, ShardQuery { origins, selection: Selection::All }).await
    }

    async fn read_path<S: BlockSink>(&self, shard: ShardId, query: ShardQuery) -> Result<S> {
        let mut stores: Vec<_> = self.placement.get_group(shard).list_holders().collect();
        let first_index = shard.to_index() % stores.len();
        stores.rotate_left(first_index);
        let sink = self.fetch_path(shard, query, stores.clone(), UNAVAILABLE_TIMEOUT).await?;
        let id = self.snapshot.id;
        sink.with_context(|| format!("none of {stores:?} supplies shard {shard} of snapshot {id}"))
    }

    /// Returns `None` if all of `stores` have been unable to supply `shard` for `timeout`.
    pub(super) async fn fetch_shard(
        &self,
        shard: ShardId,
        stores: Vec<NodeId>,
        timeout: Duration,
    ) -> Result<Option<ShardImage>> {
        self.fetch_path(shard, Selection::All.into(), stores, timeout).await
    }

    async fn fetch_path<S: BlockSink>(
        &self,
        shard: ShardId,
        ShardQuery { origins, selection }: ShardQuery,
        stores: Vec<NodeId>,
        timeout: Duration,
    ) -> Result<Option<S>> {
        let connection = &self.admin.connection;
        let mut mailbox = connection.open_mailbox();
        let to = self.placement.lineage.locate(self.snapshot.id);
        let is_one_object = matches!(
            &selection,
            Selection::Rows(RowQuery { objects: ObjectSet::Listed(ids), .. }) if ids.len() == 1
        );
        let mut fetch =
            Fetch::from_origins(mailbox.id, shard, origins, to, stores).with_selection(selection);
        fetch.set_urgent(is_one_object);
        let mut sink = S::default();
        let start = Instant::now();
        let mut progressed_at = start;
        loop {
            let event = fetch.take_event();
            let mut sends = Vec::new();
            let next_poll = start + fetch.poll(start.elapsed(), &mut sends);
            sends.into_iter().for_each(|(store, message)| connection.send(store, message));
            match event {
                Some(FetchEvent::Done) => return Ok(Some(sink)),
                Some(FetchEvent::Restart) => sink = S::default(),
                Some(FetchEvent::Blocks(blocks)) => {
                    let apply_blocks = move || sink.add_blocks(blocks).map(|()| sink);
                    let applied = spawn_blocking(apply_blocks).await?;
                    sink = applied.with_context(|| format!("shard {shard} is malformed"))?;
                    progressed_at = Instant::now();
                }
                None if fetch.is_unavailable() && progressed_at.elapsed() >= timeout => {
                    return Ok(None);
                }
                None => match timeout_at(next_poll, mailbox.receive()).await {
                    Ok(Incoming::Fetched(store, reply)) => {
                        fetch.handle_reply(start.elapsed(), store, reply);
                    }
                    Ok(Incoming::Refusal(store)) => fetch.handle_refusal(start.elapsed(), store),
                    Ok(_) | Err(_) => {}
                },
            }
        }
    }
}
