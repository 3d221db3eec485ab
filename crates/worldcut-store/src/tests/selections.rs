//! Fetches of only the hot rows, or of the rows of some objects.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use rand::RngExt;
use worldcut_protocol::archive::{
    Block, Change, FetchEvent, HotTags, LayerId, LayerWriter, ObjectSet, Operation, PagedWriter,
    RowFilter, RowQuery, Selection, ShardImage,
};
use worldcut_protocol::bulk::Budget;
use worldcut_protocol::codec::Slice;
use worldcut_protocol::disk::MemoryDisk;
use worldcut_protocol::ids::{Epoch, MAX_SHARD_COUNT, ObjectId};
use worldcut_protocol::lineage::HistoryId;
use worldcut_protocol::node::{Effects, JobClass, Time};
use worldcut_protocol::protocol::storage::FetchRequest;
use worldcut_protocol::rows::RowKey;

use super::changes::{COLD_TAG, HOT_TAG, get_hot_tags};
use super::cluster::{Cluster, SHARDS};
use super::{SECOND, build_cluster};
use crate::merge::get_paged_tags;
use crate::startup_scan::StartupScan;
use crate::streams::{FetchContext, ReadClass, Streams};

type Rows = BTreeMap<(ObjectId, RowKey), Vec<u8>>;

fn get_object(serial: u64) -> ObjectId {
    ObjectId(serial * MAX_SHARD_COUNT as u64)
}

fn is_selected(selection: &Selection, object: ObjectId, tag: u32) -> bool {
    match selection {
        Selection::All => true,
        Selection::Hot(hot_tags) => hot_tags.is_hot(object, tag),
        Selection::Rows(RowQuery { objects, filter, .. }) => {
            filter.matches(object, tag)
                && match objects {
                    ObjectSet::Listed(ids) => ids.contains(&object),
                    ObjectSet::From(first) => object >= *first,
                }
        }
    }
}

/// Returns the blocks of a fetch of the first shard from `stores`, or `None` if it is unavailable.
fn fetch_blocks(
    cluster: &mut Cluster,
    stores: &[usize],
    to: Epoch,
    selection: &Selection,
) -> Option<Vec<Block>> {
    let (mut blocks, layer) = (Vec::new(), LayerId { shard: SHARDS[0], from: 0, to });
    let is_done = cluster.run_fetch(stores, layer, selection.clone(), |_, event| match event {
        FetchEvent::Blocks(new_blocks) => blocks.extend_from_slice(new_blocks),
        FetchEvent::Restart => blocks.clear(),
        FetchEvent::Done => {}
    });
    is_done.then_some(blocks)
}

fn list_expected_rows(cluster: &Cluster, to: Epoch, selection: &Selection) -> Rows {
    let mut rows = cluster.snapshots[&to][0].rows.clone();
    rows.retain(|(object, key), _| is_selected(selection, *object, key.tag));
    rows
}

/// Returns whether `stores` supply `selection` of snapshot `to`. Panics on wrong contents.
fn can_select(cluster: &mut Cluster, stores: &[usize], to: Epoch, selection: &Selection) -> bool {
    let Some(blocks) = fetch_blocks(cluster, stores, to, selection) else { return false };
    let (mut image, mut last_object) = (ShardImage::default(), None);
    for block in &blocks {
        if let Selection::Hot(hot_tags) = selection {
            image.apply_hot_changes(block, hot_tags).unwrap();
            continue;
        }
        image.apply_block(block).unwrap();
        let contents = block.open().unwrap();
        let objects = Vec::from_iter(contents.list_changes().map(|it| it.unwrap().object));
        assert!(objects.is_sorted() && objects.first().is_none_or(|it| Some(*it) > last_object));
        last_object = objects.last().copied().or(last_object);
    }
    assert!(image.rows == list_expected_rows(cluster, to, selection), "{selection:?} of {to}");
    if !matches!(selection, Selection::Rows(RowQuery { filter: RowFilter::Cold(_), .. })) {
        assert_eq!(image.tail, cluster.snapshots[&to][0].tail);
    }
    true
}

fn select_cold_rows(objects: ObjectSet, min_epoch: Epoch) -> Selection {
    Selection::Rows(RowQuery::new(objects, RowFilter::Cold(get_hot_tags()), min_epoch))
}

fn select_rows_of_ancestors(
    min_epoch: Epoch,
    ancestor_epochs: Vec<RangeInclusive<Epoch>>,
) -> Selection {
    let (objects, filter) = (ObjectSet::From(ObjectId(0)), RowFilter::Cold(get_hot_tags()));
    Selection::Rows(RowQuery { objects, filter, min_epoch, ancestor_epochs })
}

fn draw_selection(cluster: &mut Cluster, to: Epoch) -> Selection {
    let random = &mut cluster.random;
    // The layers are written with the first of these.
    let tag_lists = [&[HOT_TAG][..], &[], &[COLD_TAG], &[HOT_TAG, COLD_TAG]];
    let hot_tags =
        HotTags::from(tag_lists[random.random_range(0..6_usize).saturating_sub(2)].to_vec());
    let objects = match random.random_range(0..3) {
        0 => return Selection::Hot(hot_tags),
        1 => ObjectSet::From(get_object(random.random_range(0..20))),
        _ => {
            let count = random.random_range(0..70);
            ObjectSet::Listed((0..count).map(|_| get_object(random.random_range(0..70))).collect())
        }
    };
    let filter = if random.random() { RowFilter::All } else { RowFilter::Cold(hot_tags) };
    Selection::Rows(RowQuery::new(objects, filter, to))
}

/// Returns a cluster in which each shard has several blocks of each class.
fn build_large_cluster() -> Cluster {
    let mut cluster = Cluster::new(1);
    cluster.max_row_bytes = 120_000;
    cluster.complete_snapshots(1);
    cluster.max_row_bytes = 1_000;
    cluster
}

#[test]
fn every_selection_of_every_kept_snapshot_is_right_while_layers_are_merged_and_repaired() {
    for seed in 0..4 {
        let mut cluster = Cluster::new(seed);
        cluster.max_row_bytes = [100, 40_000][seed as usize % 2];
        (cluster.has_paged_bases, cluster.are_fetches_awaited) = (seed < 2, true);
        for step in 0..40 {
            cluster.complete_snapshots(5);
            match step % 10 {
                3 => _ = cluster.pin_snapshot(),
                5 => cluster.start_generation(cluster.complete),
                7 => {
                    cluster.run_for(4 * SECOND);
                    cluster.disks[0] = Arc::new(MemoryDisk::new(seed));
                    cluster.start_store(0);
                }
                _ => cluster.run_for(SECOND / 4),
            }
            let pin = cluster.placement.pinned.last().copied();
            for to in pin.into_iter().chain([cluster.complete]) {
                let selection = draw_selection(&mut cluster, to);
                assert!(can_select(&mut cluster, &[0, 1, 2], to, &selection), "seed {seed}");
            }
        }
    }
}

#[test]
fn a_hot_fetch_and_an_object_read_touch_no_other_page_and_a_bad_page_shortens_no_answer() {
    let mut cluster = build_large_cluster();
    cluster.settings.scrub_period_ms = u64::MAX / 4_000_000;
    (1..4).for_each(|store| cluster.kill_store(store));
    cluster.start_store(0);
    cluster.run_for(30 * SECOND);
    let to = cluster.complete;
    let index = StartupScan::read(cluster.disks[0].clone()).unwrap().index;
    let mut blocks = index.get_graph(SHARDS[0]).list_layers().flat_map(|layer| &layer.blocks);
    let block = blocks.find(|it| it.entry.pages.as_ref().unwrap().is_cold).unwrap();
    let pages = Vec::from_iter(block.entry.pages.as_ref().unwrap().list_pages());
    let ((intact_page, _), (bad_page, range)) = (&pages[0], &pages[pages.len() - 1]);
    let bad_offset = block.offset + range.start as u64;
    cluster.disks[0].set_misread_bytes(&block.file.name, bad_offset..bad_offset + 1);

    let select_object = |object| select_cold_rows(ObjectSet::Listed(vec![object]), to);
    assert!(can_select(&mut cluster, &[0], to, &Selection::Hot(get_hot_tags())));
    assert!(can_select(&mut cluster, &[0], to, &select_object(intact_page.first_object)));
    assert_eq!(cluster.get_status(0).corrupt_block_count, 0);
    assert!(!can_select(&mut cluster, &[0], to, &select_object(bad_page.first_object)));
    assert_eq!(cluster.get_status(0).corrupt_block_count, 1);
    let stream = select_cold_rows(ObjectSet::From(ObjectId(0)), to);
    assert!(!can_select(&mut cluster, &[0], to, &stream));
    cluster.start_store(1);
    assert!(can_select(&mut cluster, &[0, 1], to, &stream));
}

#[test]
fn a_stream_of_cold_rows_has_chunks_of_bounded_size() {
    let mut cluster = build_large_cluster();
    let to = cluster.complete;
    let selection = select_cold_rows(ObjectSet::From(ObjectId(0)), to);
    let blocks = fetch_blocks(&mut cluster, &[0, 1, 2], to, &selection).unwrap();
    assert!(blocks.len() > 2 && blocks.iter().all(|block| block.bytes.len() < 1 << 20));
}

#[test]
fn a_read_of_large_listed_objects_has_chunks_of_bounded_size() {
    let mut cluster = Cluster::new(1);
    cluster.max_row_bytes = 600_000;
    cluster.complete_snapshots(1);
    let to = cluster.complete;
    let selection = select_cold_rows(ObjectSet::Listed((0..60).map(get_object).collect()), to);
    let blocks = fetch_blocks(&mut cluster, &[0, 1, 2], to, &selection).unwrap();
    let sizes = Vec::from_iter(blocks.iter().map(Block::get_decoded_size));
    assert!(sizes.len() > 1 && sizes.iter().all(|size| *size < 3 << 20), "{sizes:?}");
    assert!(can_select(&mut cluster, &[0, 1, 2], to, &selection));
}

/// Returns the decoded size of each chunk of a read of `objects`, of which 24 have one row of `row_bytes` zeros.
fn measure_chunks_of_zeros(row_bytes: usize, objects: ObjectSet) -> Vec<usize> {
    let sizes = measure_paged_chunks(&vec![vec![0; row_bytes]; 24], objects);
    assert_eq!(sizes.iter().sum::<usize>() / row_bytes, 24);
    sizes
}

/// Lists changes that give one of `rows` to each object from 1 on.
fn list_cold_changes(rows: &[Vec<u8>]) -> impl Iterator<Item = Change<'_>> {
    (1..).map(get_object).zip(rows).map(|(object, row)| Change {
        object,
        key: RowKey::new(COLD_TAG, 0),
        operation: Operation::Put(Slice(row)),
    })
}

fn measure_paged_chunks(rows: &[Vec<u8>], objects: ObjectSet) -> Vec<usize> {
    measure_chunks(objects, |layer| {
        let mut writer = PagedWriter::new(layer, get_hot_tags());
        let mut blocks =
            Vec::from_iter(list_cold_changes(rows).filter_map(|it| writer.push_change(&it)));
        writer.finish(&Default::default(), &mut blocks);
        blocks
    })
}

/// Returns the decoded size of each chunk of a read of `objects` from the base that `write_layer` returns.
fn measure_chunks(
    objects: ObjectSet,
    write_layer: impl FnOnce(LayerId) -> Vec<Block>,
) -> Vec<usize> {
    let mut cluster = Cluster::with_shard_count(1, 1);
    let layer = cluster.build_snapshot(true)[0].layer;
    cluster.send_write(&[0, 1, 2], &write_layer(layer));
    cluster.complete = layer.to;
    let selection = select_cold_rows(objects, layer.to);
    let blocks = fetch_blocks(&mut cluster, &[0, 1, 2], layer.to, &selection).unwrap();
    blocks.iter().map(Block::get_decoded_size).collect()
}

#[test]
fn a_read_of_listed_rows_that_compress_well_has_chunks_of_bounded_size() {
    for row_bytes in [300_000, 900_000, 2_500_000] {
        let objects = ObjectSet::Listed((1..=24).map(get_object).collect());
        let sizes = measure_chunks_of_zeros(row_bytes, objects);
        assert!(sizes.iter().all(|size| *size < 4 << 20), "{sizes:?}");
    }
}

#[test]
fn a_stream_of_rows_that_compress_well_has_chunks_of_bounded_size() {
    let sizes = measure_chunks_of_zeros(2_500_000, ObjectSet::From(ObjectId(0)));
    assert!(sizes.iter().all(|size| *size < 16 << 20), "{sizes:?}");
}

#[test]
fn a_stream_of_compressible_and_random_rows_has_chunks_of_bounded_size() {
    let (mut rows, mut rng) = (vec![vec![0; 2_500_000]; 24], rand_pcg::Pcg64::new(1, 1));
    rows.extend((0..16).map(|_| Vec::from_iter((0..400_000).map(|_| rng.random::<u8>()))));
    let sizes = measure_paged_chunks(&rows, ObjectSet::From(ObjectId(0)));
    assert!(sizes.iter().all(|size| *size < 16 << 20), "{sizes:?}");
}

#[test]
#[should_panic(expected = "a chunk exceeds 16 MiB")]
fn known_issue_a_stream_of_unpaged_rows_that_compress_well_has_chunks_of_bounded_size() {
    let rows = vec![vec![0; 2_500_000]; 24];
    let sizes = measure_chunks(ObjectSet::From(ObjectId(0)), |layer| {
        let mut writer = LayerWriter::new(layer);
        let mut blocks =
            Vec::from_iter(list_cold_changes(&rows).filter_map(|it| writer.push_change(&it)));
        blocks.push(writer.finish(&Default::default()));
        blocks
    });
    assert!(sizes.iter().all(|size| *size < 16 << 20), "a chunk exceeds 16 MiB: {sizes:?}");
}

#[test]
fn the_view_of_a_later_snapshot_reads_no_old_delta_again() {
    let mut cluster = Cluster::new(1);
    let settings = &mut cluster.settings;
    (settings.merge_delay_ms, settings.scrub_period_ms) = (600_000, u64::MAX / 4_000_000);
    cluster.start_store(0);
    cluster.complete_snapshots(200);
    cluster.run_for(SECOND);
    let can_select_newest = |cluster: &mut Cluster| {
        let to = cluster.complete;
        can_select(cluster, &[0], to, &select_cold_rows(ObjectSet::From(ObjectId(0)), to))
    };
    assert!(can_select_newest(&mut cluster));
    let index = StartupScan::read(cluster.disks[0].clone()).unwrap().index;
    let block = &index.get_graph(SHARDS[0]).list_layers().nth(5).unwrap().blocks[0];
    cluster.disks[0].set_misread_bytes(&block.file.name, block.offset..block.offset + 1);
    for _ in 0..20 {
        cluster.complete_snapshots(1);
        assert!(can_select_newest(&mut cluster));
    }
    assert_eq!(cluster.get_status(0).corrupt_block_count, 0);
}

#[test]
fn a_store_runs_few_misses_at_once_and_those_of_ticks_at_a_low_priority() {
    for (is_urgent, expected_class) in [(true, JobClass::Urgent), (false, JobClass::Background)] {
        let cluster = build_cluster(1, 5);
        let to = cluster.complete;
        let selection = select_cold_rows(ObjectSet::Listed(vec![get_object(1)]), to);
        let index = StartupScan::read(cluster.disks[0].clone()).unwrap().index;
        let lineage = &cluster.placement.lineage;
        let context =
            FetchContext { graph: index.get_graph(SHARDS[0]), is_graph_complete: true, lineage };
        let (mut streams, mut budget) = (Streams::new(0, SECOND), Budget::new(&cluster.settings));
        let mut start_reads = |fetch_ids: Range<u64>| {
            let mut effects = Effects::default();
            for fetch_id in fetch_ids {
                let request = FetchRequest {
                    fetch_id,
                    sequence: 1,
                    shard: SHARDS[0],
                    origins: vec![0],
                    to,
                    history: lineage.locate(to).history,
                    selection: selection.clone(),
                    is_urgent,
                    chunks: Some(vec![0]),
                };
                let class = if is_urgent { ReadClass::Miss } else { ReadClass::TickMiss };
                streams.handle_request(
                    Time::ZERO,
                    cluster.writer,
                    request,
                    class,
                    context,
                    &mut effects,
                );
            }
            streams.poll(Time::ZERO, &mut budget, &mut effects);
            effects.jobs
        };
        // This loads the view. The read counts as running, since the store gets no result.
        start_reads(0..1).into_iter().for_each(|job| drop((job.work)()));
        let classes = Vec::from_iter(start_reads(1..30).iter().map(|job| job.class));
        assert_eq!(classes, [expected_class; 3]);
    }
}

#[test]
fn a_cached_view_answers_only_between_the_minimum_epoch_and_the_requested_snapshot() {
    let mut cluster = build_cluster(1, 5);
    cluster.kill_store(2);
    let old = cluster.pin_snapshot();
    cluster.complete_snapshots(20);
    let new = cluster.pin_snapshot();
    let select_rows = |min_epoch| select_rows_of_ancestors(min_epoch, vec![0..=Epoch::MAX]);
    assert!(can_select(&mut cluster, &[0], old, &select_rows(old)));
    let mut image = ShardImage::default();
    for block in fetch_blocks(&mut cluster, &[0], new, &select_rows(old)).unwrap() {
        image.apply_block(&block).unwrap();
    }
    assert!(
        image.rows == list_expected_rows(&cluster, old, &select_rows(old)),
        "no view is reused"
    );
    assert!(can_select(&mut cluster, &[0], new, &select_rows(old + 1)));
    assert!(can_select(&mut cluster, &[0], old, &select_rows(0)));

    assert!(can_select(&mut cluster, &[0], new, &select_rows(new)));
    cluster.start_history_at(HistoryId(77), old);
    cluster.complete_snapshots(1);
    let restored = cluster.complete;
    assert!(can_select(&mut cluster, &[0], restored, &select_rows(old)), "a revoked view is used");
}

/// A cold start from old disks can complete and load an epoch that a rollback had abandoned.
#[test]
fn a_cached_view_of_an_abandoned_epoch_answers_no_query_of_the_same_history() {
    let mut cluster = build_cluster(1, 5);
    let base = cluster.pin_snapshot();
    cluster.complete_snapshots(1);
    let abandoned = cluster.complete;
    assert!(can_select(&mut cluster, &[0], abandoned, &select_rows_of_ancestors(0, Vec::new())));
    cluster.start_generation(base);
    cluster.complete_snapshots(1);
    let to = cluster.complete;
    let selection = select_rows_of_ancestors(base, vec![base..=base, to..=to]);
    assert!(can_select(&mut cluster, &[0], to, &selection));
}

#[test]
fn an_unpaged_base_is_sent_whole_and_then_replaced_by_a_paged_one() {
    let mut cluster = Cluster::new(1);
    (cluster.settings.fold_percent, cluster.has_paged_bases) = (100_000, false);
    (0..3).for_each(|store| cluster.start_store(store));
    let blocks = cluster.build_snapshot(true);
    cluster.run_for(SECOND);
    assert_eq!(cluster.send_write(&[0, 1, 2], &blocks).len(), 3);
    cluster.complete = 1;
    let hot_rows = Selection::Hot(HotTags::default());
    assert_eq!(fetch_blocks(&mut cluster, &[0], 1, &hot_rows).unwrap()[..], blocks[..1]);
    assert!(can_select(&mut cluster, &[0], 1, &select_cold_rows(ObjectSet::From(ObjectId(0)), 1)));

    cluster.complete_snapshots(5);
    cluster.run_for(10 * SECOND);
    let index = StartupScan::read(cluster.disks[0].clone()).unwrap().index;
    for shard in SHARDS {
        let path = index.get_graph(shard).find_kept_paths().build_path(cluster.complete);
        assert!(get_paged_tags(&path[0].layer.blocks).is_some(), "{shard} keeps its old base");
    }
    cluster.assert_replicas_converge();
}
