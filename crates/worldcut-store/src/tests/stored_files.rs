//! Every build must read `tests/archives/`, which has what a small world never writes:
//! a hole, a void marker and a divided tail. Never edit or remove one of those archives.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use worldcut_protocol::archive::{Block, Change, LayerId, LayerWriter, Operation, ShardImage};
use worldcut_protocol::codec::Slice;
use worldcut_protocol::defect::Defects;
use worldcut_protocol::disk::{Disk, MemoryDisk};
use worldcut_protocol::ids::{Epoch, ObjectId, ShardId};
use worldcut_protocol::rows::{RowKey, tag};

use crate::ArchiveReader;
use crate::file::{FileKind, FileTable};
use crate::frame::{self, Record, Watermark};
use crate::recovery::Recovery;
use crate::void_epochs::VoidEpochs;

const SHARD: ShardId = ShardId(0);
/// The snapshots of the archive. Only the first is intact and not void.
const INTACT: Epoch = 1;
const RELEASED: Epoch = 2;
const VOID: Epoch = 3;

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

fn write_archive() -> MemoryDisk {
    let disk = Arc::new(MemoryDisk::new(0));
    let file = FileTable::new(disk.clone()).create_file(FileKind::Bulk);
    let [_intact_blocks, released_blocks, _void_blocks] = [INTACT, RELEASED, VOID].map(|epoch| {
        let records = build_base(epoch).0.into_iter().map(|it| Record::new(it, 0)).collect();
        frame::write_frame(&file, Watermark::default(), records, Defects::default()).unwrap()
    });
    frame::write_trailer(&file);
    drop(released_blocks);
    file.release_garbage(file.garbage.mark_released()).unwrap();
    let void = VoidEpochs { last_file_number: file.number, epochs: VOID..VOID + 1 };
    disk.append(&void.get_marker_name(), &[]).unwrap();
    MemoryDisk::clone(&disk)
}

fn check_archive(disk: MemoryDisk) {
    let disk = Arc::new(disk);
    let recovery = Recovery::read(disk.clone()).unwrap();
    assert!(recovery.scanned_damage.files.is_empty() && recovery.unread_files.is_empty());
    let epochs = recovery.index.get_graph(SHARD).list_reachable(Epoch::MAX);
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
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect()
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

#[test]
fn holes_void_markers_and_divided_tails_of_this_build_and_of_every_archive_are_read() {
    check_archive(write_archive());
    let disks = load_archives();
    assert!(!disks.is_empty());
    disks.into_iter().for_each(check_archive);
}

#[test]
fn no_single_read_of_wrong_bytes_marks_a_file_with_holes_as_damaged() {
    let intact_disk = write_archive();
    for (index, value) in (0..).flat_map(|index| [(index, 0), (index, 0x55)]) {
        let disk = Arc::new(intact_disk.clone());
        disk.set_misreads(index..index + 1, value);
        let damage = Recovery::read(disk.clone()).unwrap().scanned_damage;
        assert!(damage.files.is_empty(), "index = {index}, value = {value}");
        if disk.has_pending_misreads() {
            return assert!(index > 1);
        }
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
