//! The `repair` commands.

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use serde_json::json;
use worldcut_core::api::{MAX_MESSAGE_BYTES, Repair, RepairObject};
use worldcut_protocol::codec;
use worldcut_protocol::ids::{Currency, Epoch, ItemId, ObjectId};

use super::Options;
use super::output::print_result;
use crate::admin::AdminClient;
use crate::cluster::Cluster;

#[derive(Subcommand)]
pub(super) enum RepairCommand {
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
        let (currency, amount, items) =
            (Currency(self.currency), self.amount.unwrap_or(0), self.items);
        let repair = match (self.escrow, to) {
            (Some(key), to) => Repair::TakeEscrow { key, currency, amount, items, to },
            (None, Some(to)) => Repair::Move { currency, amount, items, to },
            (None, None) => Repair::Destroy { currency, amount, items },
        };
        (self.object, repair)
    }
}

pub(super) async fn run_command(
    cluster: &Cluster,
    admin: &AdminClient,
    options: &Options,
    command: RepairCommand,
) -> Result<()> {
    cluster.refresh_topology(admin).await?;
    let (object, repair) = build_repair(admin, command).await?;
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

async fn build_repair(admin: &AdminClient, command: RepairCommand) -> Result<(ObjectId, Repair)> {
    Ok(match command {
        RepairCommand::Mint { object, amount, currency } => {
            (object, Repair::Mint { currency: Currency(currency), amount })
        }
        RepairCommand::Destroy(assets) => assets.into_repair(None),
        RepairCommand::Move { assets, to } => {
            // The assets of a failed move return to the main pocket, and not to the escrow.
            if assets.escrow.is_some() {
                // The newest periodic snapshot may be a whole interval old.
                admin.create_snapshot(false, false, None).await?;
                let target = admin.open_snapshot(None).await?.find_object(to).await?;
                ensure!(target.is_some(), "object {to} does not exist");
            }
            assets.into_repair(Some(to))
        }
        RepairCommand::Component { object, tag, from_snapshot } => {
            let rows = read_component_rows(admin, object, tag, from_snapshot).await?;
            (object, Repair::SetComponent { tag, rows })
        }
    })
}

/// Returns the keys and bytes of a component's rows in snapshot `id`. Fails if the running build
/// could misread them.
async fn read_component_rows(
    admin: &AdminClient,
    object: ObjectId,
    tag: u32,
    id: Epoch,
) -> Result<Vec<(u64, Vec<u8>)>> {
    let source = admin.open_snapshot(Some(id)).await?;
    let record = source.find_object(object).await?;
    let record = record.with_context(|| format!("snapshot {id} has no object {object}"))?;
    let stored_types = source.read_type_record(object.get_home()).await?;
    // A new snapshot has the types of the running build, which may not be this one.
    admin.create_snapshot(false, false, None).await?;
    let types = admin.open_snapshot(None).await?.read_type_record(object.get_home()).await?;
    let rows = record.payload.into_iter().flatten().filter(|row| row.tag == tag);
    rows.map(|row| {
        let bytes = row.decode_bytes();
        if let Some(cause) = types.find_row_conflict(&stored_types, tag, &bytes) {
            bail!("component {tag} has changed since snapshot {id} without a new version: {cause}");
        }
        Ok((row.key.parse()?, bytes))
    })
    .collect()
}
