//! The records of `snapshot export`: what a restart would load.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use base64::Engine;
use serde::Serialize;
use worldcut_core::api::RepairRecord;
use worldcut_protocol::archive::ShardImage;
use worldcut_protocol::audit::{Flow, Ledger};
use worldcut_protocol::codec;
use worldcut_protocol::ids::{Currency, ItemId, NodeId, ObjectId, ShardId};
use worldcut_protocol::rows::{
    AttachedAssets, Body, Envelope, ItemRow, KeyRow, Meta, RowKey, tag, unpack_balance_key,
};

/// One line of an export.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Record {
    /// An object, in a shard or migrating.
    Object(ObjectRecord),
    /// A message that was in flight at the cut.
    Message(MessageRecord),
    /// The totals of the ledger.
    Ledger(LedgerRecord),
}

/// One object of a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ObjectRecord {
    /// The object's id.
    pub id: ObjectId,
    /// The kind with which the object was created.
    pub kind: String,
    /// For a migrating object, the destination.
    #[serde(serialize_with = "serialize_node")]
    pub server: NodeId,
    /// The shard that holds it, on `server`.
    pub shard: ShardId,
    /// Whether it was in flight between two shards at the cut.
    pub migrating: bool,
    /// Its key, if it is a keyed object.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    /// The space of which it is a member.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub space: Option<ObjectId>,
    /// All pockets, escrow included.
    #[serde(flatten)]
    pub assets: Assets,
    /// Its components, if the read asked for them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub payload: Option<Vec<ComponentRow>>,
    /// The part of `assets` that each escrow pocket holds. It is read together with `payload`.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub escrow: BTreeMap<u64, Assets>,
    /// The repairs that plans have applied to it, by id. They are read together with `payload`.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub repairs: BTreeMap<u64, RepairRecord>,
    /// The type tag of each item's data, and that data encoded like a component's row. It is read
    /// together with `payload`.
    #[serde(skip)]
    pub item_data: BTreeMap<ItemId, (u32, Vec<u8>)>,
}

/// One row of one of the game's components, as stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ComponentRow {
    /// The tag of the component's type.
    pub tag: u32,
    /// The row's key, in decimal.
    pub key: String,
    /// The stored bytes, in Base64.
    pub base64: String,
}

impl ComponentRow {
    /// Returns the stored bytes, for [`crate::decode_stored`].
    pub fn decode_bytes(&self) -> Vec<u8> {
        base64::engine::general_purpose::STANDARD.decode(&self.base64).expect("the row is base64")
    }
}

/// A message that is in flight, or parked until its target arrives.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct MessageRecord {
    /// The destination.
    pub to: ObjectId,
    /// The assets that are attached to it.
    #[serde(flatten)]
    pub assets: Assets,
}

/// The currencies and items of an object or a message.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Assets {
    /// The amount of [`Currency::GOLD`].
    pub gold: u128,
    /// The unique items.
    pub items: Vec<ItemId>,
    /// Currencies other than gold.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub currencies: BTreeMap<Currency, u128>,
}

/// The totals of the whole world's ledger.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct LedgerRecord {
    /// All gold ever minted.
    pub gold_minted: u128,
    /// All gold ever destroyed.
    pub gold_destroyed: u128,
    /// The number of items ever minted.
    pub items_minted: u128,
    /// The number of items ever destroyed.
    pub items_destroyed: u128,
    /// The number of objects ever created.
    pub objects_created: u128,
    /// The number of objects ever destroyed.
    pub objects_destroyed: u128,
    /// Currencies other than gold.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub currencies: BTreeMap<Currency, Flow>,
}

fn serialize_node<S: serde::Serializer>(node: &NodeId, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(node)
}

impl From<&Ledger> for LedgerRecord {
    fn from(ledger: &Ledger) -> Self {
        let (mut items, mut currencies) = (Flow::default(), BTreeMap::<_, Flow>::new());
        for (key, flow) in &ledger.flows {
            match key.currency {
                Some(currency) => *currencies.entry(currency).or_default() += *flow,
                None => items += *flow,
            }
        }
        let gold = currencies.remove(&Currency::GOLD).unwrap_or_default();
        Self {
            gold_minted: gold.minted,
            gold_destroyed: gold.destroyed,
            items_minted: items.minted,
            items_destroyed: items.destroyed,
            objects_created: ledger.objects.minted,
            objects_destroyed: ledger.objects.destroyed,
            currencies,
        }
    }
}

impl Assets {
    fn add_amount(&mut self, currency: Currency, amount: u64) {
        match currency {
            Currency::GOLD => self.gold += u128::from(amount),
            _ => *self.currencies.entry(currency).or_default() += u128::from(amount),
        }
    }
}

impl From<&AttachedAssets<'_>> for Assets {
    fn from(attached: &AttachedAssets) -> Self {
        let items = attached.items.iter().map(|(item, _)| *item).collect();
        let mut assets = Self { items, ..Self::default() };
        for (currency, amount) in &attached.amounts {
            assets.add_amount(*currency, *amount);
        }
        assets
    }
}

/// Turns the rows and in-flight messages of shards into object and message records.
pub(super) struct RecordDecoder<'a, F> {
    /// Indexed by shard.
    pub owners: &'a [NodeId],
    pub has_payload: bool,
    pub visit: F,
}

impl<F: FnMut(Record)> RecordDecoder<'_, F> {
    pub(super) fn decode_shard(&mut self, shard: ShardId, image: &ShardImage) -> Result<()> {
        let mut rows = image.rows.iter().peekable();
        while let Some(((id, _), _)) = rows.peek().copied() {
            let object_rows = std::iter::from_fn(|| rows.next_if(|((object, _), _)| object == id));
            let object_rows = object_rows.map(|((_, key), value)| (*key, value.as_slice()));
            self.decode_object(*id, shard, None, object_rows)?;
        }
        image.tail.in_flight.iter().try_for_each(|message| self.decode_message(message))
    }

    fn decode_message(&mut self, bytes: &[u8]) -> Result<()> {
        let Envelope { shard, to, attached, body, .. } = codec::decode(bytes)?;
        match body {
            Body::Migration { rows } => {
                let rows = rows.into_iter().map(|(key, value)| (key, value.0));
                self.decode_object(to, shard, Some(&attached), rows)?;
            }
            _ => (self.visit)(Record::Message(MessageRecord { to, assets: (&attached).into() })),
        }
        Ok(())
    }

    /// `attached` is that of the message in which the object is migrating, if it is.
    fn decode_object<'r>(
        &mut self,
        id: ObjectId,
        shard: ShardId,
        attached: Option<&AttachedAssets>,
        rows: impl Iterator<Item = (RowKey, &'r [u8])>,
    ) -> Result<()> {
        let (mut kind, mut object_key, mut space) = (None, None, None);
        let mut assets = attached.map(Assets::from).unwrap_or_default();
        let mut payload = Vec::new();
        let (mut escrow, mut repairs) = (BTreeMap::new(), BTreeMap::new());
        let mut item_data = BTreeMap::new();
        for (RowKey { tag, key }, value) in rows {
            if self.has_payload {
                add_escrow_row(&mut escrow, RowKey { tag, key }, value)?;
            }
            match tag {
                tag::META => kind = Some(codec::decode::<Meta>(value)?.kind.to_owned()),
                tag::BALANCE => assets.add_amount(unpack_balance_key(key).1, codec::decode(value)?),
                tag::OBJECT_KEY => {
                    object_key = Some(codec::decode::<KeyRow>(value)?.key.to_owned())
                }
                tag::SPACE if RowKey::new(tag, key) == RowKey::MEMBERSHIP => {
                    space = Some(codec::decode_next(&mut &*value)?);
                }
                tag::ITEM => {
                    assets.items.push(ItemId(key));
                    if self.has_payload {
                        let data = codec::decode::<ItemRow>(value)?.data;
                        let row = [&codec::encode(&data.version)[..], data.bytes.0].concat();
                        item_data.insert(ItemId(key), (data.tag, row));
                    }
                }
                tag::APPLIED_REPAIR if self.has_payload => {
                    repairs.insert(key, codec::decode(value)?);
                }
                tag::PARKED | tag::SUSPENDED => self.decode_message(value)?,
                tag::FIRST_COMPONENT..=tag::LAST_COMPONENT if self.has_payload => {
                    payload.push(ComponentRow {
                        tag: tag - tag::FIRST_COMPONENT,
                        key: key.to_string(),
                        base64: base64::engine::general_purpose::STANDARD.encode(value),
                    })
                }
                _ => {}
            }
        }
        let Some(kind) = kind else {
            // The home of an object that is elsewhere has its location and parked messages only.
            ensure!(assets == Assets::default(), "shard {shard} has assets of absent object {id}");
            return Ok(());
        };
        let (server, migrating) = (self.owners[shard.to_index()], attached.is_some());
        let payload = self.has_payload.then_some(payload);
        let record = ObjectRecord {
            id,
            kind,
            server,
            shard,
            migrating,
            key: object_key,
            space,
            assets,
            payload,
            escrow,
            repairs,
            item_data,
        };
        (self.visit)(Record::Object(record));
        Ok(())
    }
}

/// Adds the asset of a row to `escrow`, if it is in an escrow pocket.
fn add_escrow_row(escrow: &mut BTreeMap<u64, Assets>, key: RowKey, value: &[u8]) -> Result<()> {
    match (key.tag, unpack_balance_key(key.key)) {
        (tag::BALANCE, (pocket @ 1.., currency)) => {
            escrow.entry(pocket - 1).or_default().add_amount(currency, codec::decode(value)?);
        }
        (tag::ITEM, _) => {
            if let pocket @ 1.. = codec::decode::<ItemRow>(value)?.pocket {
                escrow.entry(pocket - 1).or_default().items.push(ItemId(key.key));
            }
        }
        _ => {}
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::codec::Slice;
    use worldcut_protocol::ids::Role;
    use worldcut_protocol::rows::{Typed, pack_balance_key};

    use super::*;

    fn encode_message(to: u64, gold: &[u64], body: Body) -> Vec<u8> {
        let amounts = gold.iter().map(|amount| (Currency::GOLD, *amount)).collect();
        let attached = AttachedAssets { amounts, items: Vec::new() };
        codec::encode(&Envelope {
            shard: ShardId(1),
            to: ObjectId(to),
            forwarded_migration_count: None,
            attached,
            body,
            trace: Default::default(),
        })
    }

    #[test]
    fn escrow_parked_messages_and_migrating_objects_are_exported() {
        let meta = codec::encode(&Meta { kind: "chest", migration_count: 0 });
        let build_balance_key =
            |pocket| RowKey::new(tag::BALANCE, pack_balance_key(pocket, Currency::GOLD));
        let data = Typed { tag: 1, version: 0, bytes: Slice(&[]) };
        let mut image = ShardImage::default();
        for (object, key, value) in [
            (7, RowKey::META, meta.clone()),
            (7, build_balance_key(0), codec::encode(&90u64)),
            (7, build_balance_key(3), codec::encode(&5u64)),
            (7, RowKey::new(tag::ITEM, 31), codec::encode(&ItemRow { pocket: 3, data })),
            (7, RowKey::new(tag::FIRST_COMPONENT + 2, 4), b"abc".to_vec()),
            (9, RowKey::new(tag::PARKED, 1), encode_message(9, &[10], Body::Credit)),
        ] {
            image.rows.insert((ObjectId(object), key), value);
        }
        let rows = vec![(RowKey::META, Slice(&meta)), (build_balance_key(0), Slice(&[6]))];
        image.tail.in_flight.push_message(&encode_message(9, &[], Body::Migration { rows }));

        let mut lines = Vec::new();
        let owners = &[0, 1].map(|index| NodeId::new(Role::Server, index));
        let visit = |record| lines.push(serde_json::to_string(&record).unwrap());
        RecordDecoder { owners, has_payload: true, visit }
            .decode_shard(ShardId(0), &image)
            .unwrap();
        let expected = [
            r#"{"type":"object","id":"7","kind":"chest","server":"server-0","shard":0,"migrating":false,"gold":95,"items":["31"],"payload":[{"tag":2,"key":"4","base64":"YWJj"}],"escrow":{"2":{"gold":5,"items":["31"]}}}"#,
            r#"{"type":"message","to":"9","gold":10,"items":[]}"#,
            r#"{"type":"object","id":"9","kind":"chest","server":"server-1","shard":1,"migrating":true,"gold":6,"items":[],"payload":[]}"#,
        ];
        assert_eq!(lines, expected);
    }
}
