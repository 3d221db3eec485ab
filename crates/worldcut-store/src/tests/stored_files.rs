//! Every build must read `tests/archives/`, which has what a small world never writes:
//! a hole, a void marker, a divided tail and, since block format 5, paged layers of
//! several pages. Since format 6 it has an unclosed prewritten log with tails of every scope. Never edit or remove one of those archives.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use worldcut_protocol::archive::{
    Block, Change, LayerId, LayerWriter, Operation, PagedWriter, ShardImage, Tail, TailScope,
};
use worldcut_protocol::codec::Slice;
use worldcut_protocol::defect::Defects;
use worldcut_protocol::disk::{Disk, MemoryDisk};
use worldcut_protocol::ids::{Currency, Epoch, ObjectId, ShardId};
use worldcut_protocol::rows::{Holding, RowKey, tag};

use super::SECOND;
use super::changes::{COLD_TAG, HOT_TAG, get_hot_tags};
use super::cluster::Cluster;
use crate::ArchiveReader;
use crate::file::{FileKind, FileTable};
use crate::frame::{self, Record, Watermark};
use crate::merge::{get_paged_tags, merge_layers};
use crate::prewritten::{FILLER, Layout, compute_sector_checksum};
use crate::startup_scan::StartupScan;
use crate::void_epochs::VoidEpochs;

const SHARD: ShardId = ShardId(0);
const PAGED_SHARD: ShardId = ShardId(1);
const LOGGED_SHARD: ShardId = ShardId(2);
/// The snapshots of the archive. Only the first is intact and not void.
const INTACT: Epoch = 1;
const RELEASED: Epoch = 2;
const VOID: Epoch = 3;
const HOLES_NAME: &str = "0000000001.bulk.holes";

/// Returns the base of snapshot `to`, and its contents.
fn build_base(to: Epoch) -> (Vec<Block>, ShardImage) {
    let (mut writer, mut blocks) =
        (LayerWriter::new(LayerId { shard: SHARD, from: 0, to }), vec![]);
    let word_count = if to == RELEASED { 3_000 } else { 10 };
    let words = (0..word_count).map(|index: u32| crc32c::crc32c(&index.to_le_bytes()));
    let row = Vec::from_iter(words.flat_map(u32::to_le_bytes));
    let key = RowKey::new(tag::FIRST_COMPONENT, 0);
    let change = Change { object: ObjectId(to), key, operation: Operation::Put(Slice(&row)) };
    let mut image = ShardImage::default();
    image.apply_change(&change).unwrap();
    blocks.extend(writer.push_change(&change));
    let messages = Vec::from_iter((0..5).map(|value| vec![value; 600 << 10]));
    image.tail.in_flight = messages.iter().filter(|_| to == INTACT).map(Vec::as_slice).collect();
    image.tail.summary.tick = 10 * to;
    writer.finish_in_parts(&image.tail, &mut blocks);
    (blocks, image)
}

/// Returns a paged base and a paged delta of `PAGED_SHARD`, and the contents after both.
fn build_paged_layers() -> (Vec<Block>, ShardImage) {
    let (mut image, mut blocks) = (ShardImage::default(), Vec::new());
    let patch = Operation::Patch { offset: 1, bytes: Slice(b"patch") };
    for (from, step) in [(0, 1), (1, 7)] {
        let layer = LayerId { shard: PAGED_SHARD, from, to: from + 1 };
        let mut writer = PagedWriter::new(layer, get_hot_tags());
        for serial in (1..40_u8).step_by(step) {
            let (object, row) =
                (ObjectId::from_genesis(PAGED_SHARD, serial.into()), [serial; 3_000]);
            for (tag, later_operation) in [(HOT_TAG, Operation::Remove), (COLD_TAG, patch)] {
                let operation =
                    if from == 0 { Operation::Put(Slice(&row)) } else { later_operation };
                let change = Change { object, key: RowKey::new(tag, 0), operation };
                image.apply_change(&change).unwrap();
                blocks.extend(writer.push_change(&change));
            }
        }
        writer.finish(&image.tail, &mut blocks);
    }
    (blocks, image)
}

/// Reads `PAGED_SHARD` whole, and page by page through the index in the frame directories.
fn check_paged_layers(disk: Arc<MemoryDisk>) {
    let index = StartupScan::read(disk.clone()).unwrap().index;
    let layers = index.get_graph(PAGED_SHARD).list_layers();
    assert!(layers.clone().all(|layer| get_paged_tags(&layer.blocks) == Some(&get_hot_tags())));
    let stored_blocks = Vec::from_iter(layers.flat_map(|layer| &layer.blocks).cloned());
    let (output, mut merged) = (LayerId { shard: PAGED_SHARD, from: 0, to: 2 }, Vec::new());
    let result =
        merge_layers(&stored_blocks, output, &get_hot_tags(), &Default::default(), |block| {
            merged.push(block);
            Ok(())
        });
    assert!(result.is_ok());
    for blocks in [merged, ArchiveReader::open(disk).unwrap().read_path(PAGED_SHARD, 0, 2).unwrap()]
    {
        let mut image = ShardImage::default();
        blocks.iter().for_each(|block| image.apply_block(block).unwrap());
        assert!(image == build_paged_layers().1, "the paged shard differs");
    }
}

/// Returns the tails of `LOGGED_SHARD` by epoch: a whole one, changes to its ledger, and a tick.
fn build_logged_tails() -> Vec<Tail> {
    let mut tails = vec![Tail::default()];
    for currencies in [0..20, 20..21, 0..0] {
        let mut tail = tails[tails.len() - 1].clone();
        for holding in currencies.map(|id| Holding::Amount(Currency(id), 9)) {
            Arc::make_mut(&mut tail.summary.ledger).record_mint(holding, 1);
            tail.held.add_holding(holding);
        }
        tail.summary.tick += 5;
        tails.push(tail);
    }
    tails
}

fn write_prewritten_log(files: &mut FileTable) {
    let (file, capacity) = (files.create_file(FileKind::Log), 16 << 10);
    let table = compute_sector_checksum(&FILLER[..512]).repeat(capacity / 512);
    file.append(&file.get_temporary_name(), &[&FILLER[..capacity], &table]).unwrap();
    file.layout.set(Layout { nonce: 77, capacity: capacity as u64 }).unwrap();
    for (from, [parent, tail]) in (0..).zip(build_logged_tails().array_windows()) {
        let (layer, mut blocks) = (LayerId { shard: LOGGED_SHARD, from, to: from + 1 }, Vec::new());
        match from {
            0 => LayerWriter::new(layer).finish_in_parts(tail, &mut blocks),
            _ => LayerWriter::new(layer).finish_delta(tail, parent, &mut blocks),
        }
        let records = blocks.into_iter().map(|block| Record::new(block, 0)).collect();
        frame::write_frame(&file, Watermark::default(), records, Defects::default()).unwrap();
    }
}

fn check_prewritten_log(disk: Arc<MemoryDisk>) {
    let blocks = ArchiveReader::open(disk).unwrap().read_path(LOGGED_SHARD, 0, 3).unwrap();
    let scopes = Vec::from_iter(blocks.iter().map(|it| it.read_tail().unwrap().unwrap().scope));
    assert_eq!(scopes, [TailScope::Whole, TailScope::Changes, TailScope::Tick]);
    let mut image = ShardImage::default();
    blocks.iter().for_each(|block| image.apply_block(block).unwrap());
    assert_eq!(image.tail, build_logged_tails()[3]);
}

fn write_archive() -> MemoryDisk {
    let disk = Arc::new(MemoryDisk::new(0));
    let mut files = FileTable::new(disk.clone());
    let [file, paged_file] = [FileKind::Bulk, FileKind::Pack].map(|kind| files.create_file(kind));
    let records = build_paged_layers().0.into_iter().map(|it| Record::new(it, 1)).collect();
    frame::write_frame(&paged_file, Watermark::default(), records, Defects::default()).unwrap();
    frame::write_trailer(&paged_file);
    let [intact_blocks, _, void_blocks] = [INTACT, RELEASED, VOID].map(|epoch| {
        let records = build_base(epoch).0.into_iter().map(|it| Record::new(it, 0)).collect();
        frame::write_frame(&file, Watermark::default(), records, Defects::default()).unwrap()
    });
    frame::write_trailer(&file);
    let live_offsets = intact_blocks.iter().chain(&void_blocks).map(|block| block.offset);
    file.punch_holes(&live_offsets.collect()).unwrap();
    let void = VoidEpochs { last_file_number: file.number, epochs: VOID..VOID + 1 };
    disk.append(&void.get_marker_name(), &[]).unwrap();
    write_prewritten_log(&mut files);
    MemoryDisk::clone(&disk)
}

fn check_archive(disk: MemoryDisk) {
    let disk = Arc::new(disk);
    let scan = StartupScan::read(disk.clone()).unwrap();
    assert!(scan.damage.is_empty());
    if scan.index.graphs.contains_key(&PAGED_SHARD) {
        check_paged_layers(disk.clone());
    }
    if scan.files.list_files().any(|file| file.kind == FileKind::Log) {
        check_prewritten_log(disk.clone());
    }
    let epochs = scan.index.get_graph(SHARD).list_reachable(Epoch::MAX);
    assert_eq!(Vec::from_iter(epochs.filter(|epoch| *epoch > 0)), [INTACT]);
    let blocks = ArchiveReader::open(disk).unwrap().read_path(SHARD, 0, INTACT).unwrap();
    assert_eq!(blocks.iter().filter(|block| block.open().unwrap().tail.is_some()).count(), 3);
    let mut image = ShardImage::default();
    blocks.iter().for_each(|block| image.apply_block(block).unwrap());
    assert!(image == build_base(INTACT).1, "snapshot {INTACT} differs");
}

fn get_parent_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/archives")
}

fn list_paths(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).unwrap();
    let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    paths.sort_unstable();
    paths
}

fn load_archives() -> Vec<MemoryDisk> {
    let load_disk = |directory: &PathBuf| {
        let disk = MemoryDisk::new(0);
        for path in list_paths(directory) {
            let name = path.file_name().unwrap().to_str().unwrap();
            disk.append(name, &[&fs::read(&path).unwrap()]).unwrap();
        }
        disk
    };
    list_paths(&get_parent_directory()).iter().map(load_disk).collect()
}

fn load_archive_with_holes() -> MemoryDisk {
    let has_holes = |disk: &MemoryDisk| disk.read_at(HOLES_NAME, 0, 1).is_ok();
    let has_log =
        |disk: &MemoryDisk| disk.list_files().unwrap().iter().any(|it| it.0.ends_with(".log"));
    load_archives().into_iter().find(|disk| has_holes(disk) && !has_log(disk)).unwrap()
}

#[test]
fn holes_void_markers_and_divided_tails_of_this_build_and_of_every_archive_are_read() {
    check_archive(write_archive());
    let disks = load_archives();
    assert!(!disks.is_empty());
    disks.into_iter().for_each(check_archive);
}

#[test]
fn no_single_read_of_wrong_bytes_marks_a_file_with_holes_as_damaged() {
    let intact_disk = load_archive_with_holes();
    for (index, value) in (0..).flat_map(|index| [(index, 0), (index, 0x55)]) {
        let disk = Arc::new(intact_disk.clone());
        disk.set_misreads(index..index + 1, value);
        let damage = StartupScan::read(disk.clone()).unwrap().damage;
        assert!(damage.is_empty(), "index = {index}, value = {value}");
        if disk.has_pending_misreads() {
            return assert!(index > 1);
        }
    }
}

#[test]
fn holes_are_no_damage_to_a_scrub_or_a_start_once_their_list_has_been_read() {
    let faults: [fn(&MemoryDisk, bool); 3] = [
        |_, _| {},
        |disk, is_failing| disk.set_unreadable(".holes", 0..u64::from(is_failing)),
        // The second call flips the bit back.
        |disk, _| disk.corrupt_byte(HOLES_NAME, 12),
    ];
    for (index, set_fault) in faults.into_iter().enumerate() {
        let mut cluster = Cluster::new(1);
        cluster.disks[0] = Arc::new(load_archive_with_holes());
        (cluster.complete, cluster.is_placement_sent) = (INTACT, false);
        let names = cluster.list_file_names(0);
        set_fault(&cluster.disks[0], true);
        cluster.start_store(0);
        cluster.run_for(60 * SECOND);
        let status = cluster.get_status(0);
        assert_eq!(status.read_error.is_some(), index > 0, "index = {index}");
        set_fault(&cluster.disks[0], false);
        cluster.run_for(10 * SECOND);
        let status = cluster.get_status(0);
        assert_eq!((status.read_error, status.corrupt_block_count), (None, 0), "index = {index}");
        assert_eq!(status.inventory.unwrap().epochs[&SHARD], [INTACT].into_iter().collect());
        let mut new_names = cluster.list_file_names(0);
        new_names.retain(|name| !name.contains(".log"));
        assert_eq!(new_names, names, "index = {index}");
    }
}

#[test]
#[ignore = "adds the archive that WORLDCUT_FIXTURE names to the source tree"]
fn add_store_archive() {
    let directory = get_parent_directory().join(std::env::var("WORLDCUT_FIXTURE").unwrap());
    fs::create_dir(&directory).expect("the archive is new");
    let disk = write_archive();
    for (name, length) in disk.list_files().unwrap() {
        fs::write(directory.join(&name), disk.read_at(&name, 0, length as usize).unwrap()).unwrap();
    }
}
