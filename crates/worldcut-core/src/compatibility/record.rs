//! What a shard records about the types of the builds that have run it.

use std::collections::BTreeMap;

use worldcut_protocol::archive::ShardImage;
use worldcut_protocol::codec;
use worldcut_protocol::ids::{ObjectId, ShardId};
use worldcut_protocol::rows::{RowKey, Typed};

use super::layout::Samples;
use super::{Layouts, Signatures};
use crate::api::{Game, Result, TypedExt};
use crate::world::{Shard, Value};

/// The layouts and signatures of one shard. Either is empty if an earlier engine last ran it.
#[derive(Clone, Default)]
pub struct TypeRecord {
    pub(super) layouts: Layouts,
    pub(super) signatures: Signatures,
    /// By tag and version.
    pub(super) samples: BTreeMap<(u32, u16), Samples>,
}

impl TypeRecord {
    pub fn from_image(shard: ShardId, image: &ShardImage) -> Result<Self> {
        let zone_object = ObjectId::from_zone(shard);
        Self::from_rows(|key| image.rows.get(&(zone_object, key)).map(|row| &row[..]))
    }

    fn from_rows<'a>(get_row: impl Fn(RowKey) -> Option<&'a [u8]>) -> Result<Self> {
        Ok(Self {
            layouts: get_row(RowKey::LAYOUTS).map(codec::decode).transpose()?.unwrap_or_default(),
            samples: get_row(RowKey::SAMPLES).map(codec::decode).transpose()?.unwrap_or_default(),
            signatures: get_row(RowKey::SIGNATURES)
                .map(codec::decode)
                .transpose()?
                .unwrap_or_default(),
        })
    }

    /// Adds the types of `game`, and keeps the other versions, of which values may remain.
    pub fn add_game(&mut self, game: &Game) {
        for (&id @ (tag, _), layout) in &game.layouts {
            let mut samples = self.samples.remove(&id).unwrap_or_default();
            samples.append(&mut game.sampler.copy_samples(tag));
            let layout = match game.types[&tag].tracer {
                Some(tracer) if !samples.is_empty() => (tracer.trace_layout)(&mut samples),
                _ => layout.clone(),
            };
            self.layouts.insert(id, layout);
            self.samples.extend((!samples.is_empty()).then_some((id, samples)));
        }
        let mut keys = std::mem::take(&mut self.signatures.keys);
        keys.extend(game.signatures.keys.clone());
        self.signatures = Signatures { keys, ..game.signatures.clone() };
    }

    /// Describes a difference through which these types could misread `row`, a row of the component
    /// with `tag` from a shard with the `stored` record.
    pub fn find_row_conflict(&self, stored: &Self, tag: u32, row: &[u8]) -> Option<String> {
        self.find_conflict(stored, (tag, Typed::from_row(tag, row).ok()?.version))
    }

    /// `id` is a tag and a version.
    pub(super) fn find_conflict(&self, stored: &Self, id: (u32, u16)) -> Option<String> {
        let layouts = self.layouts.get(&id).zip(stored.layouts.get(&id));
        // A value that this build cannot trace with the stored samples may have migrated elsewhere.
        let is_strict = stored.samples.contains_key(&id);
        let conflict = layouts.and_then(|(new, old)| new.find_conflict(old, is_strict));
        conflict.or_else(|| self.signatures.find_key_conflict(&stored.signatures, id))
    }
}

/// Adds the types of `game` to the record of `shard`.
pub(crate) fn record_layouts(shard: &mut Shard, game: &Game) {
    let zone_object = ObjectId::from_zone(shard.id);
    let get_row = |key| shard.table.get_row(zone_object, key).map(|row| &row[..]);
    let mut record =
        TypeRecord::from_rows(get_row).expect("the compatibility check has decoded these rows");
    shard.sampler_revision = game.sampler.get_revision();
    record.add_game(game);
    let layouts = Value::encode(&record.layouts, &mut Vec::new());
    shard.table.write_row(zone_object, RowKey::LAYOUTS, Some(layouts));
    let signatures = Value::encode(&record.signatures, &mut Vec::new());
    shard.table.write_row(zone_object, RowKey::SIGNATURES, Some(signatures));
    let samples =
        (!record.samples.is_empty()).then(|| Value::encode(&record.samples, &mut Vec::new()));
    shard.table.write_row(zone_object, RowKey::SAMPLES, samples);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn samples_keep_their_stored_form() {
        let row = [1, 7, 4, 2, 1, 10, 2, 11, 12];
        let get_row = |key| (key == RowKey::SAMPLES).then_some(&row[..]);
        let samples = TypeRecord::from_rows(get_row).unwrap().samples;
        assert_eq!(samples, [((7, 4), [vec![10], vec![11, 12]].into())].into());
        assert_eq!(codec::encode(&samples), row);
    }
}
