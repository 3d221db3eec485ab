//! The rules of the game and the rates of its simulation, on a [`TestWorld`].

mod dungeons;
mod rules;
mod simulation;

use serde::Deserialize;
use serde_json::{Value as Json, json};
use worldcut::testing::TestWorld;
use worldcut::{ObjectId, WorldMap};

use super::actions::Inventory;
use crate::workload::{Kind, Layout, Workload};

/// Returns the parameters of a world without load, with the keys of `world` replaced.
fn create_parameters(world: Json) -> Json {
    let mut parameters = json!({
        "cluster": {"machines": 1, "servers": 4},
        "world": {
            "objects": 800,
            "kind_mix": {"character": 1, "shop": 1, "chest": 1, "bank_account": 1},
            "items_per_object": 4,
            "payload_mean_bytes": 300,
        },
    });
    parameters["world"].as_object_mut().unwrap().extend(world.as_object().unwrap().clone());
    parameters
}

struct Fixture {
    world: TestWorld,
    layout: Layout,
}

impl Fixture {
    fn new(seed: u64) -> Self {
        Self::with_parameters(create_parameters(json!({})), seed)
    }

    fn with_parameters(parameters: Json, seed: u64) -> Self {
        let map = WorldMap::new(4, 4);
        let layout = Layout::new(&Workload::parse(&parameters).unwrap(), map);
        Self { world: TestWorld::with_options(super::register, parameters, map, seed), layout }
    }

    fn list_objects(&self, kind: Kind) -> Vec<ObjectId> {
        let population = self.layout.get_population(kind..=kind);
        (0..population.get_count()).map(|index| population.get_object(index)).collect()
    }

    /// Returns three characters, each on another server.
    fn get_players(&self) -> [ObjectId; 3] {
        Vec::from_iter(self.layout.list_players().take(3)).try_into().unwrap()
    }

    fn inspect(&mut self, actor: ObjectId) -> Inventory {
        let value = self.world.run_action(actor, json!({"kind": "inspect"})).unwrap();
        Inventory::deserialize(value).unwrap()
    }
}
