//! The operator actions that every game has.

use serde::{Deserialize, Serialize};

use super::{Game, MAX_TAG, Message, ObjectId, ShardId, Stored};

#[derive(Serialize, Deserialize)]
struct MigrateObject {
    object: ObjectId,
    shard: ShardId,
}

impl Stored for MigrateObject {
    const TAG: u32 = MAX_TAG + 100;
}

impl Message for MigrateObject {
    type Reply = ();
}

pub(super) fn register_builtins(game: &mut Game) {
    game.add_operator_action("migrate_object", |context, action: MigrateObject| {
        context.call(action.object, action, &[])
    });
    game.add_default_handler(|context, request: MigrateObject| {
        context.migrate_to(request.shard)?;
        context.reply(())
    });
}
