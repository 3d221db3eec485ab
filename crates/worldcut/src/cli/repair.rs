//! The `repair` commands.

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use serde_json::json;
use worldcut_core::api::{Game, MAX_MESSAGE_BYTES, Repair, RepairObject};
use worldcut_protocol::codec;
use worldcut_protocol::ids::{Currency, Epoch, ItemId, ObjectId};

use super::Options;
use super::output::print_result;
use super::repair_plans::{ApplyArguments, apply_plan};
use crate::admin::{AdminClient, SourceObject, Withdrawal};
use crate::cluster::Cluster;

#[derive(Subcommand)]
pub(super) enum RepairCommand {
    /// Apply each repair of a plan once, and record the operator and the ticket
    Apply(ApplyArguments),
    #[command(flatten)]
    Single(SingleRepair),
}

#[derive(Subcommand)]
pub(super) enum SingleRepair {
    /// Create currency in an object
    Mint {
        object: ObjectId,
        #[arg(long)]
        amount: u64,
        /// 0 is gold
        #[arg(long, value_name = "NUMBER", default_value_t = 0)]
        currency: u16,
    },
    /// Destroy currency and items that an object holds
    Destroy(AssetArguments),
    /// Move currency and items from one object to another
    Move {
        #[command(flatten)]
        assets: AssetArguments,
        #[arg(long, value_name = "ID")]
        to: ObjectId,
    },
    /// Set one component of an object to its rows in an older snapshot
    Component {
        object: ObjectId,
        #[arg(long)]
        tag: u32,
        #[arg(long, value_name = "ID")]
        from_snapshot: Epoch,
    },
}

#[derive(Args)]
pub(super) struct AssetArguments {
    object: ObjectId,
    #[arg(long, required_unless_present = "items")]
    amount: Option<u64>,
    /// 0 is gold
    #[arg(long, value_name = "NUMBER", default_value_t = 0)]
    currency: u16,
    #[arg(long, value_name = "ID,...", value_delimiter = ',')]
    items: Vec<ItemId>,
    /// Take them from this escrow pocket; `snapshot history --json` shows the keys
    #[arg(long, value_name = "KEY")]
    escrow: Option<u64>,
}

impl AssetArguments {
    /// Returns the repair that moves the assets to `to`, or destroys them if that is `None`.
    fn into_repair(self, to: Option<ObjectId>) -> (ObjectId, Repair) {
        let Self { object, amount, currency, items, escrow } = self;
        let assets =
            Withdrawal { object, amount: amount.unwrap_or(0), currency, items, escrow, to };
        (object, assets.into_repair())
    }
}

pub(super) async fn run_command(
    cluster: &Cluster,
    admin: &AdminClient,
    options: &Options,
    command: RepairCommand,
    build_game: impl FnOnce() -> Result<Game>,
) -> Result<()> {
    cluster.refresh_topology(admin).await?;
    let (object, repair) = match command {
        RepairCommand::Apply(arguments) => {
            return apply_plan(cluster, admin, options, arguments, build_game).await;
        }
        RepairCommand::Single(command) => build_repair(admin, command).await?,
    };
    let request = RepairObject { object, repair };
    let byte_count = codec::encode(&request).len();
    ensure!(
        byte_count <= MAX_MESSAGE_BYTES,
        "the repair needs {byte_count} bytes, but a message holds at most {MAX_MESSAGE_BYTES}"
    );
    let mut action = serde_json::to_value(request)?;
    action["kind"] = "repair_object".into();
    let snapshot = cluster.run_operator_action(action).await;
    let snapshot = snapshot.with_context(|| format!("cannot repair object {object}"))?;
    let text = format!("Repaired object {object}; snapshot {snapshot} holds the change.");
    print_result(options, json!({"object": object, "snapshot": snapshot}), text)
}

async fn build_repair(admin: &AdminClient, command: SingleRepair) -> Result<(ObjectId, Repair)> {
    Ok(match command {
        SingleRepair::Mint { object, amount, currency } => {
            (object, Repair::Mint { currency: Currency(currency), amount })
        }
        SingleRepair::Destroy(assets) => assets.into_repair(None),
        SingleRepair::Move { assets, to } => {
            // The assets of a failed move return to the main pocket, and not to the escrow.
            if assets.escrow.is_some() {
                let target = admin.open_new_snapshot().await?.find_object(to).await?;
                ensure!(target.is_some(), "object {to} does not exist");
            }
            assets.into_repair(Some(to))
        }
        SingleRepair::Component { object, tag, from_snapshot } => {
            let source = admin.open_snapshot(Some(from_snapshot)).await?;
            let current = admin.open_new_snapshot().await?;
            let source = SourceObject::read(&source, &current, object).await?;
            (object, source.build_component_repair(tag)?)
        }
    })
}
