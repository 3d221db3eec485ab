//! Random layers, and the tests of merging them.

use std::sync::Arc;

use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use worldcut_protocol::archive::{
    Block, Change, HotTags, ImageError, LayerId, LayerWriter, Operation, ShardImage, Tail,
};
use worldcut_protocol::codec::Slice;
use worldcut_protocol::disk::MemoryDisk;
use worldcut_protocol::ids::{Currency, MAX_SHARD_COUNT, ObjectId, ShardId};
use worldcut_protocol::rows::{Holding, RowKey, tag};
use worldcut_protocol::transfers::SectionHeader;

use crate::file::{FileKind, FileTable, StoredBlock};
use crate::frame::{Record, write_frame};
use crate::merge::{MergeError, merge_layers};
use crate::prefetch::Prefetch;

/// The two components of the random layers.
pub(super) const HOT_TAG: u32 = tag::FIRST_COMPONENT;
pub(super) const COLD_TAG: u32 = tag::FIRST_COMPONENT + 1;

pub(super) fn get_hot_tags() -> HotTags {
    HotTags::from_iter([HOT_TAG])
}

/// Builds a layer of puts, removals and overlapping patches, and applies it to `image`.
pub(super) fn build_random_layer(
    random: &mut Pcg64Mcg,
    layer: LayerId,
    image: &mut ShardImage,
    max_row_bytes: usize,
) -> Vec<Block> {
    build_layer_with_section(random, layer, image, max_row_bytes, None)
}

/// Like [`build_random_layer`]. With a `header`, the layer has a transfer section without records.
pub(super) fn build_layer_with_section(
    random: &mut Pcg64Mcg,
    layer: LayerId,
    image: &mut ShardImage,
    max_row_bytes: usize,
    header: Option<SectionHeader>,
) -> Vec<Block> {
    let (mut writer, mut blocks) = (LayerWriter::new(layer), Vec::new());
    for _ in 0..if layer.from == 0 { 150 } else { random.random_range(0..12) } {
        let object_count = random.random_range(1..60);
        let object = ObjectId(random.random_range(0..object_count) * MAX_SHARD_COUNT as u64);
        let key = RowKey::new(HOT_TAG + random.random_range(0..2_u64) as u32, 0);
        let mut bytes = vec![0; random.random_range(0..=max_row_bytes)];
        random.fill(&mut bytes[..]);
        let operation = match (random.random_range(0..8), image.rows.get(&(object, key))) {
            (0, _) => Operation::Remove,
            (1, _) | (_, None) => Operation::Put(Slice(&bytes)),
            (_, Some(row)) => {
                let offset = random.random_range(0..=row.len());
                let length = random.random_range(0..=bytes.len().min(row.len() - offset));
                Operation::Patch { offset, bytes: Slice(&bytes[..length]) }
            }
        };
        let change = Change { object, key, operation };
        image.apply_change(&change).unwrap();
        blocks.extend(writer.push_change(&change));
    }
    if let Some(header) = header {
        writer.push_transfers(header, &[], &mut blocks);
    }
    let parent = image.tail.clone();
    change_tail(layer, &mut image.tail);
    match layer.from {
        0 => writer.finish_in_parts(&image.tail, &mut blocks),
        _ => writer.finish_delta(&image.tail, &parent, &mut blocks),
    }
    blocks
}

/// Leaves most tails unchanged but for their tick. Shard 1 has a large ledger, so it stores only changes.
fn change_tail(layer: LayerId, tail: &mut Tail) {
    tail.summary.tick = layer.to;
    let currencies = match layer.from {
        0 => 0..if layer.shard == ShardId(1) { 12 } else { 0 },
        _ if layer.to.is_multiple_of(3) => 12..13,
        _ => 0..0,
    };
    for currency in currencies.map(Currency) {
        let (ledger, holding) =
            (Arc::make_mut(&mut tail.summary.ledger), Holding::Amount(currency, 1));
        if tail.held.get_amount(currency) == 0 {
            ledger.record_mint(holding, 0);
            tail.held.add_holding(holding);
        } else {
            ledger.record_destruction(holding, 0);
            tail.held.subtract_holding(holding);
        }
    }
}

/// Writes `blocks` to a new disk.
pub(super) fn store_blocks(blocks: &[Block]) -> Vec<Arc<StoredBlock>> {
    let file = FileTable::new(Arc::new(MemoryDisk::new(0))).create_file(FileKind::Log);
    let records = blocks.iter().map(|block| Record::new(block.clone(), 0)).collect();
    write_frame(&file, Default::default(), records, Default::default()).unwrap()
}

pub(super) fn merge_blocks(blocks: &[Block]) -> Result<Vec<Block>, ImageError> {
    let output = LayerId { to: blocks[blocks.len() - 1].layer.to, ..blocks[0].layer };
    let (inputs, mut merged) = (store_blocks(blocks), Vec::new());
    let result = merge_layers(&inputs, output, &get_hot_tags(), &Prefetch::default(), |block| {
        merged.push(block);
        Ok(())
    });
    match result {
        Ok(()) => Ok(merged),
        Err(MergeError::Invalid(error)) => Err(error),
        Err(error) => panic!("{error}"),
    }
}

#[test]
fn a_merged_layer_applies_to_its_origin_and_to_every_epoch_that_it_covers() {
    for seed in 0..50 {
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        let (mut images, mut layers) = (vec![ShardImage::default()], Vec::new());
        for from in 0..30 {
            let mut image = images[from as usize].clone();
            let layer = LayerId { shard: ShardId(0), from, to: from + 1 };
            layers.push(build_random_layer(&mut random, layer, &mut image, 40));
            images.push(image);
        }
        // The inputs are then a mix of paged layers and of runs of unpaged ones.
        for range in [20..24, 12..18, 9..12] {
            if random.random() {
                let merged = merge_blocks(&layers[range.clone()].concat()).unwrap();
                layers.splice(range, [merged]);
            }
        }
        for (first_layer, origins) in [(0, &images[..1]), (3, &images[3..])] {
            let merged = merge_blocks(&layers[first_layer..].concat()).unwrap();
            for mut image in origins.iter().cloned() {
                merged.iter().for_each(|block| image.apply_block(block).unwrap());
                assert_eq!(image, images[30], "seed {seed}");
            }
        }
    }
}

#[test]
fn the_size_of_a_block_does_not_grow_with_the_messages_in_flight() {
    let (mut random, mut blocks) = (Pcg64Mcg::seed_from_u64(1), Vec::new());
    for (from, byte_count) in (0..).zip([8 << 20, 3 << 20, 100, 8 << 20]) {
        let (mut messages, mut expected) = (vec![0_u8; byte_count], ShardImage::default());
        random.fill(&mut messages[..]);
        expected.tail.in_flight = messages.chunks(64 << 10).collect();
        expected.tail.summary.tick = from + 1;
        let layer = LayerId { shard: ShardId(0), from, to: from + 1 };
        LayerWriter::new(layer).finish_in_parts(&expected.tail, &mut blocks);
        for path in [&blocks, &merge_blocks(&blocks).unwrap()] {
            assert!(path.iter().all(|block| block.bytes.len() <= 2 << 20), "a block is too large");
            let mut image = ShardImage::default();
            path.iter().for_each(|block| image.apply_block(block).unwrap());
            assert!(image == expected, "the tail of {layer:?} differs");
        }
    }
}

#[test]
fn a_patch_without_a_matching_row_fails_the_merge() {
    let (object, key) = (ObjectId(1), RowKey::new(tag::FIRST_COMPONENT, 0));
    let patch = Operation::Patch { offset: 2, bytes: Slice(b"ab") };
    for earlier in [None, Some(Operation::Remove), Some(Operation::Put(Slice(b"xyz")))] {
        let mut writer = LayerWriter::new(LayerId { shard: ShardId(0), from: 0, to: 1 });
        for operation in earlier.into_iter().chain([patch]) {
            assert!(writer.push_change(&Change { object, key, operation }).is_none());
        }
        let result = merge_blocks(&[writer.finish(&Default::default())]);
        assert_eq!(result, Err(ImageError::InvalidPatch { object, key }));
    }
}
