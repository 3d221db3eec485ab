//! The grammar of the command line. The doc comments are its help text.

use std::path::PathBuf;

use clap::{Args, Parser, Subcommand};
use worldcut_protocol::ids::{Epoch, NodeId, ObjectId};
use worldcut_protocol::topology::MachineIndex;

use super::backup::BackupCommand;
use super::credentials::CredentialsCommand;
use super::handlers::HandlerCommand;
use super::nodes::SHUTDOWN_TIMEOUT;
use super::objects::ObjectCommand;
use super::repair::RepairCommand;
use super::resources::ResourceCommand;
use super::supervise::SuperviseArguments;
use super::zones::ZoneCommand;
use crate::cluster::{DEFAULT_TOKEN_LIFETIME, NodeOptions};

/// A multi-server game world that saves consistent snapshots many times a second
#[derive(Parser)]
#[command(version)]
pub(super) struct Arguments<C: Subcommand> {
    #[command(flatten)]
    pub options: Options,
    /// Exit when standard input closes
    #[arg(long, global = true, hide = true)]
    pub exit_on_eof: bool,
    #[command(subcommand)]
    pub invocation: Invocation<C>,
}

/// The value of `--dir` if it is not given.
pub const DEFAULT_DIRECTORY: &str = "./worldcut-data";

// The options of every command. A doc comment here would replace the program's description.
/// The options that every command takes.
#[derive(Args, Clone, Debug)]
#[command(about = None, long_about = None)]
pub struct Options {
    /// The cluster directory: configuration, credentials, logs and local nodes' data
    #[arg(long = "dir", value_name = "DIR", global = true, default_value = DEFAULT_DIRECTORY)]
    pub directory: PathBuf,
    /// Print JSON
    #[arg(long = "json", global = true)]
    pub is_json: bool,
}

#[derive(Subcommand)]
pub(super) enum Invocation<C: Subcommand> {
    #[command(flatten)]
    Game(C),
    #[command(flatten)]
    Engine(Command),
}

#[derive(Subcommand)]
pub(super) enum Command {
    /// Start the nodes that are not running, and create the world if the directory is new
    Up(UpArguments),
    /// Create a cluster directory for real machines, to be copied to each of them
    Init(InitArguments),
    #[command(flatten)]
    Admin(AdminCommand),
    /// Keep off-site copies of snapshots, and start a cluster from one
    #[command(subcommand)]
    Backup(BackupCommand),
    /// Issue, revoke and rotate the certificates of machines and operators
    #[command(subcommand)]
    Credentials(CredentialsCommand),
    /// Print a client token
    Token(TokenArguments),
    /// Start or stop one node on this machine
    #[command(subcommand)]
    Node(NodeCommand),
    /// Start and stop nodes for other commands, until all have been stopped
    #[command(hide = true)]
    Supervise(SuperviseArguments),
}

/// The commands that talk to the managers.
#[derive(Subcommand)]
pub(super) enum AdminCommand {
    /// Take a final snapshot, so that no accepted action is lost, and stop every node
    Down {
        /// Stop only this machine's nodes, at once; the world rolls back if they own shards
        #[arg(long, value_name = "NAME", value_parser = parse_machine)]
        machine: Option<MachineIndex>,
        /// Stop the nodes even if the final snapshot is not complete after this long
        #[arg(long, default_value_t = SHUTDOWN_TIMEOUT.into())]
        timeout: humantime::Duration,
        #[command(flatten)]
        push: super::backup::FinalPushArguments,
    },
    /// Show the state of the cluster and of each node
    Status,
    /// Create, inspect and restore snapshots
    #[command(subcommand)]
    Snapshot(SnapshotCommand),
    /// Inspect one object, or plan its restoration
    #[command(subcommand)]
    Object(ObjectCommand),
    /// Read the log of every payment, mint and destruction
    #[command(subcommand)]
    Transfers(super::transfers::TransfersCommand),
    /// Trace one item through the transfer log
    #[command(subcommand)]
    Item(super::transfers::ItemCommand),
    /// Migrate one object, and wait until that is durable
    Migrate {
        #[arg(long, value_name = "ID")]
        object: ObjectId,
        #[arg(long, value_name = "NAME")]
        to_server: NodeId,
    },
    /// Change one object's assets or components, and wait until that is durable
    #[command(subcommand)]
    Repair(RepairCommand),
    /// Kick, ban or unban a player
    #[command(subcommand)]
    Player(super::players::PlayerCommand),
    /// Split a crowded zone among servers, or merge it, without a rollback
    #[command(subcommand)]
    Zone(ZoneCommand),
    /// List the game's handlers, or quarantine or release one
    #[command(subcommand)]
    Handler(HandlerCommand),
    /// Show or replace game data, such as a drop table
    #[command(subcommand)]
    Resource(ResourceCommand),
    /// Add or drain a server, without a rollback
    #[command(subcommand)]
    Server(ServerCommand),
    /// Add, restart, remove or replace a machine, without a rollback
    #[command(subcommand)]
    Machine(MachineCommand),
    /// Move the running world to another binary of the game
    #[command(subcommand)]
    Patch(super::patches::PatchCommand),
    /// Repair the managers
    #[command(subcommand)]
    Manager(ManagerCommand),
}

#[derive(Args)]
pub(super) struct WorkloadArguments {
    /// The workload file of a new world [default: a small world]
    #[arg(long, value_name = "FILE")]
    pub workload: Option<PathBuf>,
    /// Override a key of the workload or a setting, as in snapshot.interval_ms=50
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub overrides: Vec<String>,
}

#[derive(Args)]
pub(super) struct UpArguments {
    #[command(flatten)]
    pub workload: WorkloadArguments,
    /// Return once the world takes actions, and leave the nodes running
    #[arg(long)]
    pub detach: bool,
    /// Return once the nodes have started, without asking the managers
    #[arg(long, requires = "detach", conflicts_with = "restore")]
    pub no_wait: bool,
    /// Leave crashed nodes down
    #[arg(long)]
    pub no_restart: bool,
    /// Start only the nodes of this machine, such as machine-2
    #[arg(long, value_name = "NAME")]
    pub machine: Option<String>,
    /// Roll the world back to this snapshot, unless it has been restored before
    #[arg(long, value_name = "ID", requires = "detach")]
    pub restore: Option<Epoch>,
}

#[derive(Args)]
pub(super) struct InitArguments {
    #[command(flatten)]
    pub workload: WorkloadArguments,
    /// The host name or address of machine-0, machine-1 and so on
    #[arg(long, value_name = "H1,H2,...", value_delimiter = ',', required = true)]
    pub hosts: Vec<String>,
    /// The availability zone of each of --hosts; replicas and managers are spread over the zones
    #[arg(long, value_name = "Z1,Z2,...", value_delimiter = ',', requires = "hosts")]
    pub zones: Vec<String>,
}

#[derive(Args)]
pub(super) struct TokenArguments {
    /// The object for which the client acts
    #[arg(long, value_name = "ID")]
    pub actor: ObjectId,
    /// Speak for an operator instead of a player
    #[arg(long)]
    pub operator: bool,
    /// Speak for this back-end service instead of a player
    #[arg(long, value_name = "NUMBER", conflicts_with = "operator")]
    pub service: Option<u32>,
    /// How long the token is valid
    #[arg(long, default_value_t = DEFAULT_TOKEN_LIFETIME.into())]
    pub lifetime: humantime::Duration,
}

#[derive(Subcommand)]
pub(super) enum NodeCommand {
    /// Start a stopped node again
    Start { name: NodeId },
    /// Stop a node and leave it down; the world rolls back if it owns shards
    Stop { name: NodeId },
    /// Run one node in this process
    #[command(hide = true)]
    Run(NodeOptions),
}

#[derive(Subcommand)]
pub(super) enum SnapshotCommand {
    /// Wait for a new snapshot, and retain it until it is deleted
    Create {
        /// Make every server rewrite all of its state
        #[arg(long)]
        full: bool,
        /// The name that `snapshot list` shows
        #[arg(long)]
        name: Option<String>,
    },
    /// List the retained snapshots and the newest complete one
    List,
    /// Recount objects, assets and messages from the stored bytes, and check every replica
    Verify { id: Epoch },
    /// Check that this binary can read every stored value and message
    Check {
        /// [default: the newest]
        id: Option<Epoch>,
    },
    /// List the objects that differ between two snapshots, the largest change first
    Diff {
        from: Epoch,
        /// [default: the newest]
        to: Option<Epoch>,
        /// The currency to sort by; 0 is gold
        #[arg(long, value_name = "NUMBER", default_value_t = 0)]
        currency: u16,
        /// The most objects to list
        #[arg(long, value_name = "COUNT", default_value_t = 20)]
        limit: usize,
    },
    /// Show what was minted and destroyed for each reason
    Ledger {
        /// [default: the newest]
        id: Option<Epoch>,
        /// Subtract the totals of this snapshot
        #[arg(long, value_name = "ID")]
        since: Option<Epoch>,
    },
    /// Show how one object changed across the retained snapshots
    History {
        object: ObjectId,
        /// Skip the snapshots before this one
        #[arg(long, value_name = "ID")]
        since: Option<Epoch>,
    },
    /// Write what a restart would load, as JSON Lines
    Export {
        id: Epoch,
        /// Omit the game's components
        #[arg(long)]
        no_payload: bool,
    },
    /// Roll the whole world back to an older snapshot, revoking later durable actions
    Restore {
        id: Epoch,
        /// Do not ask for confirmation on a terminal
        #[arg(long)]
        yes: bool,
    },
    /// Stop retaining a snapshot
    Delete { id: Epoch },
}

#[derive(Subcommand)]
pub(super) enum ServerCommand {
    /// Start an empty server, to which the balancer moves shards
    Add {
        /// [default: the local machine with the fewest servers]
        #[arg(long, value_name = "NAME", value_parser = parse_machine)]
        machine: Option<MachineIndex>,
    },
    /// Move every shard off a server, and give it no more
    Drain { name: NodeId },
    /// Let a drained server take shards again
    Undrain { name: NodeId },
}

#[derive(Subcommand)]
pub(super) enum MachineCommand {
    /// Add a machine with a store, a gateway and servers
    Add {
        /// The host name or address [default: simulated on this machine]
        #[arg(long)]
        host: Option<String>,
        /// The availability zone; required if the cluster has zones
        #[arg(long, conflicts_with = "rack")]
        zone: Option<String>,
        /// [default: a new rack]
        #[arg(long)]
        rack: Option<u32>,
        #[arg(long, value_name = "COUNT", default_value_t = 1)]
        servers: u8,
        /// Also run a standby manager
        #[arg(long)]
        manager: bool,
        /// Run no store, so that adding and removing the machine moves no replica
        #[arg(long, conflicts_with = "manager")]
        no_store: bool,
    },
    /// Exit with 0 if this machine is in service, so that the next one may stop
    Ready {
        #[arg(value_parser = parse_machine)]
        name: MachineIndex,
    },
    /// Restart this machine's nodes without a rollback; the machines of one rack may run it together
    Restart {
        #[arg(value_parser = parse_machine)]
        name: MachineIndex,
        /// How long each step waits for every node and replica to be in service
        #[arg(long, default_value = "2m")]
        timeout: humantime::Duration,
    },
    /// Move every shard off a machine, and keep two replicas of each snapshot on undrained ones
    Drain {
        #[arg(value_parser = parse_machine)]
        name: MachineIndex,
    },
    /// Check that machines can be destroyed with their disks; fail with the causes if not
    SafeToDestroy {
        #[arg(required = true, value_name = "NAME", value_delimiter = ',', value_parser = parse_machine)]
        names: Vec<MachineIndex>,
    },
    /// Let a machine's servers take shards again
    Undrain {
        #[arg(value_parser = parse_machine)]
        name: MachineIndex,
    },
    /// Move all shards, replicas and votes off a machine, and stop its nodes
    Remove {
        #[arg(value_parser = parse_machine)]
        name: MachineIndex,
    },
    /// Correct the availability zone or rack of machines; replicas and votes then move to span the zones
    SetZone {
        #[arg(required = true, value_name = "NAME", value_delimiter = ',', value_parser = parse_machine)]
        names: Vec<MachineIndex>,
        /// One of manager.zone_names
        #[arg(long, conflicts_with = "rack", required_unless_present = "rack")]
        zone: Option<String>,
        #[arg(long)]
        rack: Option<u32>,
    },
    /// Give the machines of a stopped cluster new addresses; run it on every machine
    Readdress {
        /// Every machine's host name or address, in the order of the machines' numbers
        #[arg(long, required = true, value_delimiter = ',')]
        hosts: Vec<String>,
    },
    /// Add a machine with the same roles as a live or dead one, and then remove that one
    Replace {
        #[arg(value_parser = parse_machine)]
        name: MachineIndex,
        /// The new machine's host name or address [default: simulated on this machine]
        #[arg(long)]
        host: Option<String>,
    },
}

#[derive(Subcommand)]
pub(super) enum ManagerCommand {
    /// Make the surviving managers the only voters, after the quorum is lost for good
    Recover {
        /// Run the same command on each survivor's machine [default: the running local managers]
        #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
        survivors: Vec<NodeId>,
        /// Resume from the newest whole snapshot, though missing stores may hold newer durable actions
        #[arg(long)]
        accept_data_loss: bool,
        /// Continue this branch of a forked history, and give up the others
        #[arg(long, value_name = "ID")]
        history: Option<worldcut_protocol::lineage::HistoryId>,
    },
}

pub(super) fn parse_machine(name: &str) -> Result<MachineIndex, String> {
    let index = name.strip_prefix("machine-").and_then(|index| index.parse().ok());
    index.ok_or_else(|| format!("{name:?} is not a machine name such as machine-2"))
}
