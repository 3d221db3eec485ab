//! The command line that every game's binary gets.

mod arguments;
mod backup;
mod credentials;
mod drains;
mod handlers;
mod history;
mod inspect;
mod json_files;
mod nodes;
mod objects;
mod output;
mod patches;
mod players;
mod repair;
mod repair_plans;
mod resources;
mod snapshots;
mod supervise;
mod transfers;
mod up;
mod upgrade_check;
mod zones;

use std::io::{self, IsTerminal, Write};
use std::process::ExitCode;

use anyhow::Result;
use arguments::{Arguments, Command, Invocation, NodeCommand};
pub use arguments::{DEFAULT_DIRECTORY, Options};
use clap::{Parser, Subcommand};
pub use output::{print_json, print_line, start_progress};
use rustix::process::{Resource, Rlimit};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::filter_fn;
use tracing_subscriber::fmt::writer::BoxMakeWriter;
use tracing_subscriber::layer::SubscriberExt;
use tracing_subscriber::util::SubscriberInitExt;
pub use up::{UpOptions, run_foreground};
use worldcut_core::api::Game;

use crate::cluster::{Cluster, Config, NodeProcess};
use crate::runtime::{
    EscapedFields, escape_output, escape_panic_messages, flush_log, hash_executable,
    start_log_writer,
};

const DEFAULT_WORKLOAD: &str = "[cluster]\nmachines = 3\nservers = 3\n";

/// Runs the command line for the game that `register` defines.
pub fn run_cli(register: fn(&mut Game)) -> ExitCode {
    Cli::new(register).run()
}

/// The command line of one game, with optional additions.
#[derive(Clone, Copy)]
pub struct Cli {
    register: fn(&mut Game),
    validator: fn(&serde_json::Value) -> Result<()>,
    default_workload: &'static str,
}

#[derive(Subcommand)]
enum NoCommand {}

impl Cli {
    /// Creates the command line of the game whose types and handlers `register` adds.
    pub fn new(register: fn(&mut Game)) -> Self {
        Self { register, validator: |_| Ok(()), default_workload: DEFAULT_WORKLOAD }
    }

    /// Checks the game's parameters before they are written to a cluster directory.
    pub fn with_validator(self, validator: fn(&serde_json::Value) -> Result<()>) -> Self {
        Self { validator, ..self }
    }

    /// Sets the workload file, as TOML text, that `up` uses without `--workload`.
    pub fn with_default_workload(self, default_workload: &'static str) -> Self {
        Self { default_workload, ..self }
    }

    /// Parses this process's arguments, runs the command, and exits the process.
    pub fn run(self) -> ExitCode {
        self.run_with(|_, command: NoCommand| match command {})
    }

    /// Like [`Self::run`], with the game's own subcommands `C` beside the engine's.
    /// `run_command` is called outside any Tokio runtime.
    pub fn run_with<C: Subcommand>(
        self,
        run_command: impl FnOnce(&Options, C) -> Result<ExitCode>,
    ) -> ExitCode {
        let Arguments { options, exit_on_eof, invocation } = Arguments::parse();
        let is_node = matches!(invocation, Invocation::Engine(Command::Node(NodeCommand::Run(_))));
        let result = prepare_process(exit_on_eof, is_node).and_then(|()| match invocation {
            Invocation::Engine(command) => {
                self.run_command(&options, command).map(|()| ExitCode::SUCCESS)
            }
            Invocation::Game(command) => run_command(&options, command),
        });
        flush_log();
        exit_process(result.unwrap_or_else(|error| {
            // Unlike `eprintln!`, this does not panic on a closed pipe.
            _ = writeln!(io::stderr(), "error: {}", escape_output(format_args!("{error:#}")));
            ExitCode::FAILURE
        }))
    }

    fn run_command(&self, options: &Options, command: Command) -> Result<()> {
        let open_cluster = || self.open_cluster(options);
        match command {
            Command::Init(arguments) => up::run_init(self, options, arguments),
            Command::Up(arguments) => up::run_up(self, options, arguments),
            Command::Token(arguments) => nodes::print_token(&open_cluster()?, options, arguments),
            Command::Node(NodeCommand::Run(arguments)) => {
                let cluster = open_cluster()?;
                NodeProcess::run(&cluster, arguments, || self.build_game(cluster.get_config()))
            }
            Command::Node(NodeCommand::Start { name }) => {
                block_on(nodes::start_node(&open_cluster()?, options, name))
            }
            Command::Node(NodeCommand::Stop { name }) => {
                nodes::stop_node(&open_cluster()?, options, name)
            }
            Command::Supervise(arguments) => {
                block_on(supervise::run_supervisor(&open_cluster()?, options, arguments))
            }
            Command::Admin(command) => {
                let cluster = open_cluster()?;
                let build_game = || self.build_game(cluster.get_config());
                block_on(nodes::run_admin_command(&cluster, options, command, build_game))
            }
            Command::Credentials(command) => {
                block_on(credentials::run_command(&open_cluster()?, options, command))
            }
            Command::Backup(command) => block_on(backup::run_command(self, options, command)),
        }
    }

    fn open_cluster(&self, options: &Options) -> Result<Cluster> {
        let cluster = Cluster::open(&options.directory)?;
        cluster.get_certificates().warn_of_certificate_expiry();
        Ok(self.select_valid_config(cluster))
    }

    fn select_valid_config(&self, cluster: Cluster) -> Cluster {
        cluster.with_valid_config(|config| {
            config.check_misplaced_settings().and((self.validator)(&config.get_parameters()))
        })
    }

    fn build_game(&self, config: &Config) -> Result<Game> {
        let parameters = config.get_parameters();
        (self.validator)(&parameters)?;
        let mut game = Game::new(parameters);
        (self.register)(&mut game);
        game.set_build(hash_executable()?);
        Ok(game)
    }
}

fn prepare_process(exit_on_eof: bool, is_node: bool) -> Result<()> {
    escape_panic_messages();
    let filter = EnvFilter::builder()
        .with_default_directive(tracing::Level::INFO.into())
        .with_env_var("WORLDCUT_LOG")
        .from_env()?;
    let max_level = filter.max_level_hint().unwrap_or(tracing::Level::TRACE.into());
    let writer = match is_node {
        true => BoxMakeWriter::new(start_log_writer()?),
        false => BoxMakeWriter::new(io::stderr),
    };
    let logger = tracing_subscriber::fmt().fmt_fields(EscapedFields);
    let logger = logger.with_env_filter(filter).with_writer(writer);
    let logger = logger.with_ansi(io::stderr().is_terminal()).log_internal_errors(false);
    // At its lowest level the WebSocket library logs whole frames, and so tokens.
    let frame_filter = filter_fn(|metadata| {
        *metadata.level() != tracing::Level::TRACE || !metadata.target().starts_with("tungstenite")
    });
    // Without a hint, this filter would enable every level of the `log` crate.
    logger.finish().with(frame_filter.with_max_level_hint(max_level)).init();

    // A gateway needs a descriptor for each client.
    let limit = rustix::process::getrlimit(Resource::Nofile);
    rustix::process::setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })?;

    if exit_on_eof {
        std::thread::spawn(|| {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            exit_process(ExitCode::SUCCESS);
        });
    }
    Ok(())
}

/// Exits without running C destructors. The TLS library's destructor frees its random number
/// generator, and a handshake that is in progress on another thread then aborts the process.
fn exit_process(code: ExitCode) -> ! {
    let _ = io::stdout().flush();
    let status = (0..=u8::MAX).find(|status| ExitCode::from(*status) == code);
    signal_hook::low_level::exit(status.map_or(1, i32::from))
}

/// It exceeds the shards that a command reads at once. Each thread keeps a heap of about 2 MiB, and the
/// pool grows at every burst, while a command that follows the world leaves no thread idle long enough to exit.
const MAX_BLOCKING_THREAD_COUNT: usize = 16;

fn block_on<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(4).max_blocking_threads(MAX_BLOCKING_THREAD_COUNT);
    builder.enable_all().build()?.block_on(future)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_burst_of_blocking_tasks_starts_a_limited_number_of_threads() {
        let running_count = Arc::new(AtomicUsize::new(0));
        let spawn_task = |_| {
            let running_count = running_count.clone();
            tokio::task::spawn_blocking(move || {
                running_count.fetch_add(1, Ordering::SeqCst);
                std::thread::sleep(Duration::from_millis(20));
                running_count.fetch_sub(1, Ordering::SeqCst)
            })
        };
        let run_tasks =
            async { Ok(futures_util::future::try_join_all((0..100).map(spawn_task)).await?) };
        let actual = block_on(run_tasks).unwrap().into_iter().max();
        assert!(actual <= Some(MAX_BLOCKING_THREAD_COUNT), "{actual:?} tasks ran at once");
    }
}
