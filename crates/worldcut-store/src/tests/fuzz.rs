//! Seeded fuzzing of the file and block parsers. Checksums are recomputed after most mutations, so
//! that the bytes reach the code behind them.

use std::sync::Arc;

use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use worldcut_protocol::archive::{FORMAT_VERSION, LayerId, ShardImage};
use worldcut_protocol::disk::{Disk, MemoryDisk};

use super::changes::{build_random_layer, merge_blocks};
use super::cluster::{Cluster, SHARDS};
use super::{SECOND, build_cluster};
use crate::file::parse_file_name;
use crate::{ArchiveReader, Store};

fn mutate_bytes(random: &mut Pcg64Mcg, bytes: &mut Vec<u8>) {
    let index = random.random_range(0..bytes.len());
    let end = bytes.len().min(index + random.random_range(1..10));
    match random.random_range(0..4) {
        0 => bytes.truncate(index + 1),
        1 => bytes[index..end].fill(0xff),
        2 => bytes[index] ^= 1 << random.random_range(0..8),
        _ => random.fill(&mut bytes[index..end]),
    }
}

/// Replaces the first frame's directory by `change` of it, with a valid checksum.
fn rewrite_first_frame(file: &mut Vec<u8>, version: u8, change: impl FnOnce(&mut Vec<u8>)) {
    let end = 12 + u32::from_le_bytes(file[8..12].try_into().unwrap()) as usize;
    let mut directory = file[12..end].to_vec();
    change(&mut directory);
    let length = (directory.len() as u32).to_le_bytes();
    let prefix = [&file[4..7], &[version], &length, &directory].concat();
    file.splice(..end, crc32c::crc32c(&prefix).to_le_bytes().into_iter().chain(prefix));
}

/// Copies `disk`, with `change` applied to the file of frames at `index` modulo the file count.
fn copy_disk(
    disk: &MemoryDisk,
    index: usize,
    change: impl FnOnce(&mut Vec<u8>),
) -> Arc<MemoryDisk> {
    let (copy, mut files) = (disk.clone(), disk.list_files().unwrap());
    files.retain(|(name, _)| parse_file_name(name).is_some());
    let (name, length) = &files[index % files.len()];
    let mut bytes = disk.read_at(name, 0, *length as usize).unwrap();
    change(&mut bytes);
    copy.remove_file(name).unwrap();
    copy.append(name, &[&bytes]).unwrap();
    Arc::new(copy)
}

/// Returns whether `disk` has a path to the newest snapshot of the first shard. Panics on wrong contents.
fn has_newest_snapshot(cluster: &Cluster, disk: Arc<MemoryDisk>, iteration: usize) -> bool {
    let mut reader = ArchiveReader::open(disk).unwrap();
    let Some(blocks) = reader.read_path(SHARDS[0], 0, cluster.complete) else { return false };
    let mut image = ShardImage::default();
    blocks.iter().for_each(|block| image.apply_block(block).unwrap());
    assert_eq!(image, cluster.snapshots[&cluster.complete][0], "iteration {iteration}");
    true
}

#[test]
fn a_mutated_file_yields_the_right_snapshot_or_none() {
    let mut cluster = build_cluster(1, 40);
    cluster.run_for(SECOND);
    cluster.complete_snapshots(5);
    let (mut intact_count, mut missing_count) = (0, 0);
    for iteration in 0..5_000 {
        let random = &mut cluster.random;
        let disk = copy_disk(&cluster.disks[0], iteration, |file| match random.random() {
            true => mutate_bytes(random, file),
            false => rewrite_first_frame(file, FORMAT_VERSION, |it| mutate_bytes(random, it)),
        });
        match has_newest_snapshot(&cluster, disk, iteration) {
            true => intact_count += 1,
            false => missing_count += 1,
        }
    }
    assert!(intact_count > 100 && missing_count > 100, "{intact_count}, {missing_count}");
}

#[test]
fn a_file_of_another_format_version_stops_the_store_from_opening() {
    let mut cluster = build_cluster(1, 0);
    let disk = copy_disk(&cluster.disks[0], 0, |file| rewrite_first_frame(file, 7, |_| {}));
    let error = Store::open(cluster.build_config(0), disk).err().unwrap();
    assert!(error.to_string().contains("archive format version 7 is not supported"), "{error}");
}

#[test]
fn a_mutated_block_body_is_rejected_or_merges_as_it_applies() {
    let mut random = Pcg64Mcg::seed_from_u64(1);
    let layer = LayerId { shard: SHARDS[0], from: 0, to: 1 };
    let block = build_random_layer(&mut random, layer, &mut ShardImage::default(), 8).remove(0);
    let (header, body) = block.bytes.split_at(6);
    let compressed = [&header[..5], &[1], &lz4_flex::block::compress_prepend_size(body)].concat();
    let (mut applied_count, mut rejected_count) = (0, 0);
    for _ in 0..10_000 {
        let mut bytes = if random.random() { compressed.clone() } else { block.bytes.to_vec() };
        let mut rest = bytes.split_off(5);
        mutate_bytes(&mut random, &mut rest);
        let mut mutated = block.clone();
        mutated.bytes = [bytes, rest].concat().into();
        // Relabelling recomputes the checksum.
        let mutated = mutated.with_from(1).with_from(0);
        let (mut image, mut merged_image) = (ShardImage::default(), ShardImage::default());
        let merged = merge_blocks(std::slice::from_ref(&mutated));
        if image.apply_block(&mutated).is_err() {
            rejected_count += 1;
            continue;
        }
        merged.unwrap().iter().for_each(|block| merged_image.apply_block(block).unwrap());
        assert_eq!(merged_image, image);
        applied_count += 1;
    }
    assert!(applied_count > 100 && rejected_count > 100, "{applied_count}, {rejected_count}");
}

/// Before version 5 a directory ends without a list of extensions, which is one byte if it is empty.
#[test]
fn a_mutated_directory_of_an_earlier_version_yields_the_right_snapshot_or_none() {
    let mut cluster = Cluster::new(1);
    cluster.has_paged_bases = false;
    // Each frame is the first of its file, and no merge adds a paged layer.
    (cluster.settings.segment_bytes, cluster.settings.merge_delay_ms) = (1, 600_000);
    cluster.start_store(0);
    cluster.complete_snapshots(6);
    cluster.run_for(SECOND / 10);
    let (mut intact_count, mut missing_count) = (0, 0);
    for iteration in 0..5_000 {
        let (version, is_mutated) = (cluster.random.random_range(1..5), iteration % 50 != 0);
        let disk = copy_disk(&cluster.disks[0], iteration, |file| {
            rewrite_first_frame(file, version, |directory| {
                assert_eq!(directory.pop(), Some(0));
                if is_mutated {
                    mutate_bytes(&mut cluster.random, directory);
                }
            });
        });
        match has_newest_snapshot(&cluster, disk, iteration) {
            true => intact_count += 1,
            false if is_mutated => missing_count += 1,
            false => panic!("an intact directory of version {version} is rejected"),
        }
    }
    assert!(intact_count > 200 && missing_count > 200, "{intact_count}, {missing_count}");
}
