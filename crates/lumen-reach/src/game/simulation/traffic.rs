//! Gold transfers between servers, and payload writes.

use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use serde::{Deserialize, Serialize};
use worldcut::{Asset, Game, Message, ObjectId, Pocket};

use super::{MAX_PICK_COUNT, ZoneTick};
use crate::game::GOLD;
use crate::game::payload::PayloadWriter;
use crate::workload::Kind;

/// Makes an object of the hot set overwrite this many bytes, wherever it is.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 73)]
struct WritePayload(u32);

pub fn register(game: &mut Game, writer: PayloadWriter) {
    game.add_default_handler(move |context, WritePayload(byte_count)| {
        let mut generator = Pcg64Mcg::seed_from_u64(context.generate_random());
        writer.patch_payload(context, byte_count as usize, &mut generator)?;
        context.reply(())
    });
}

impl ZoneTick<'_, '_> {
    /// Sends 1 gold from a local object to one on another server. Neither is a character.
    pub(super) fn send_transfer(&mut self) -> Option<()> {
        if self.zone.is_overloaded() {
            return None;
        }
        let source = self.pick_object(|_, kind| kind != Kind::Character)?;
        let target = self.choose_remote_target()?;
        let result = self.zone.run_hot_handler(source, |context| {
            context.exclude_sent_currency();
            context.credit_assets(target, Pocket::Main, &[Asset::Amount(GOLD, 1)])
        });
        result.ok()
    }

    /// Draws targets until one is on another server, as far as this server knows now.
    /// If none does, as in a world with one server, it returns the last one.
    fn choose_remote_target(&mut self) -> Option<ObjectId> {
        let layout = self.blueprint.get_layout(self.zone.get_map());
        let neighbors =
            layout.get_neighbors(layout.get_initial_server(self.zone.get_zone_object()));
        let targets = &self.plan.transfer_targets;
        let mut target = targets.choose_target(neighbors, &mut self.generator)?;
        for _ in 0..if neighbors.is_empty() { 0 } else { MAX_PICK_COUNT } {
            if self.is_remote(self.zone.guess_shard(target)) {
                break;
            }
            // The hot set has had its share, and may be all on this server.
            target = targets.choose_cold_target(neighbors, &mut self.generator)?;
        }
        Some(target)
    }

    pub(super) fn write_payload(&mut self) -> Option<()> {
        let (load, writer) = (&self.plan.load, self.blueprint.payload_writer);
        if self.generator.random_bool(load.hotspot.message_fraction)
            && let Some(object) = self.plan.hot_set.choose_uniform(&mut self.generator)
        {
            return self.send_message(object, WritePayload(load.payload_write_bytes));
        }
        let object = self.pick_object(|_, _| true)?;
        let result = self.zone.run_handler(object, |context| {
            writer.patch_payload(context, load.payload_write_bytes as usize, &mut self.generator)
        });
        self.send_if_nonresident(result, object, WritePayload(load.payload_write_bytes))
    }
}
