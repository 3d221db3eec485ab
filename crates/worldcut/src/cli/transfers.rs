//! `transfers list`, `transfers follow` and `item trace`.

mod delivery;

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use worldcut_protocol::ids::{Currency, ItemId, ObjectId};
use worldcut_protocol::transfers::Key;

use self::delivery::{check_delivery_is_known, wait_until_delivered};
use super::Options;
use super::json_files::read_json_text;
use super::output::{format_table, ignore_closed_pipe, print_json, print_line};
use crate::admin::{
    AdminClient, FeedCursor, FeedLine, TransferFeed, TransferQuery, TransferRecord, parse_since,
};
use crate::cluster::Cluster;
use crate::runtime::write_durably;

/// Without new lines, the cursor is saved this often.
const IDLE_SAVE_PERIOD: Duration = Duration::from_secs(10);
const LINES_PER_WRITE: usize = 4096;
/// How far from a file's end the start of a torn line is searched.
const MAX_TORN_LINE_BYTES: u64 = 1 << 20;

#[derive(Subcommand)]
pub(super) enum TransfersCommand {
    /// List what one object has sent, received, minted and destroyed
    List {
        #[arg(long, value_name = "ID")]
        object: ObjectId,
        #[command(flatten)]
        period: Period,
    },
    /// Print every durable record as a line of JSON, and wait for more
    Follow(FollowArguments),
}

#[derive(Subcommand)]
pub(super) enum ItemCommand {
    /// List every recorded movement of one item
    Trace {
        id: ItemId,
        #[command(flatten)]
        period: Period,
    },
}

#[derive(Args)]
pub(super) struct Period {
    /// Omit older records: an age such as 24h, or a time such as 2027-01-09T21:30:00Z
    #[arg(long, value_name = "AGE|TIME", value_parser = parse_since)]
    since: Option<u64>,
}

#[derive(Args)]
pub(super) struct FollowArguments {
    /// Continue at the position in this file, and keep it current; without the file, start at the oldest record
    #[arg(long, value_name = "FILE")]
    cursor: PathBuf,
    /// Exit after the snapshot that is the newest now
    #[arg(long)]
    once: bool,
    /// Print each new position as a line, for a consumer that saves FILE itself
    #[arg(long)]
    print_cursor: bool,
}

pub(super) async fn run_transfers_command(
    admin: &AdminClient,
    options: &Options,
    command: TransfersCommand,
) -> Result<()> {
    match command {
        TransfersCommand::List { object, period } => {
            print_records(admin, options, Key::Object(object), period).await
        }
        TransfersCommand::Follow(arguments) => {
            ignore_closed_pipe(follow_log(admin, options, arguments).await)
        }
    }
}

pub(super) async fn run_item_command(
    admin: &AdminClient,
    options: &Options,
    ItemCommand::Trace { id, period }: ItemCommand,
) -> Result<()> {
    print_records(admin, options, Key::Item(id), period).await
}

async fn print_records(
    admin: &AdminClient,
    options: &Options,
    key: Key,
    period: Period,
) -> Result<()> {
    let min_unix_time_ms = period.since.unwrap_or(0);
    let query = TransferQuery { key, min_unix_time_ms, max_record_count: usize::MAX };
    let report = admin.search_transfers(query).await?;
    for gap in &report.gaps {
        _ = writeln!(io::stderr(), "warning: {gap}");
    }
    if options.is_json {
        report.comparison_note.inspect(|note| _ = writeln!(io::stderr(), "note: {note}"));
        return print_json(&report.records);
    }
    let header =
        ["TIME", "EPOCH", "OBJECT", "KIND", "COUNTERPARTY", "ASSETS", "HANDLER", "CAUSE", "NOTE"];
    let mut lines = vec![match report.records.is_empty() {
        true => format!("The log has no such record up to snapshot {}.", report.snapshot),
        false => format_table(header, report.records.iter().map(format_record)),
    }];
    if let Key::Object(id) = key {
        lines.push(match &report.object {
            Some(object) => format!("Object {id} now holds {} gold.", object.assets.gold),
            None => format!("Object {id} does not exist now; an item's id needs `item trace`."),
        });
    }
    lines.extend(report.comparison_note);
    print_line(lines.join("\n"))
}

fn format_record(record: &TransferRecord) -> [String; 9] {
    let format_name = |name: serde_json::Value| name.as_str().unwrap_or_default().to_owned();
    let mut kind = format_name(serde_json::json!(record.kind));
    kind.extend(record.via.map(|via| format!(" {}", format_name(serde_json::json!(via)))));
    kind.extend(record.reason.map(|reason| format!(", reason {reason}")));
    let gold = (record.gold != 0).then(|| format!("{:+} gold", record.gold));
    let currencies = record.currencies.iter();
    let currencies =
        currencies.map(|(Currency(id), amount)| format!("{amount:+} of currency {id}"));
    let items = record.items.iter().map(|item| format!("item {item}"));
    let revocation = record.revoked.then(|| "revoked by a restore".to_owned());
    [
        record.time.clone(),
        record.epoch.to_string(),
        record.object.to_string(),
        kind,
        record.counterparty.map(|id| id.to_string()).unwrap_or_default(),
        Vec::from_iter(gold.into_iter().chain(currencies).chain(items)).join(", "),
        record.handler.clone().unwrap_or_default(),
        record.cause.map(|cause| cause.to_string()).unwrap_or_default(),
        Vec::from_iter(revocation.into_iter().chain(record.note.clone())).join("; "),
    ]
}

fn read_cursor(path: &Path) -> Result<FeedCursor> {
    let read = || match read_json_text(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(FeedCursor::default()),
        Ok(json) if json.is_empty() => Ok(FeedCursor::default()),
        json => anyhow::Ok(serde_json::from_str(&json?)?),
    };
    read().with_context(|| format!("cannot read the cursor {}", path.display()))
}

/// The cursor is saved after the lines that it covers, so a crash repeats lines and loses none.
async fn follow_log(
    admin: &AdminClient,
    options: &Options,
    arguments: FollowArguments,
) -> Result<()> {
    let path = std::path::absolute(&arguments.cursor)?;
    let mut feed = TransferFeed::open(admin, read_cursor(&path)?).await?;
    let mut output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    if !arguments.print_cursor {
        check_delivery_is_known(&output)?;
        write_durably(&path, &serde_json::to_string(&feed.cursor)?)?;
    }
    remove_torn_line(&output);
    let mut save_time = Instant::now();
    loop {
        if feed.is_cluster_silent() {
            tracing::warn!(
                "no store answers; reading the addresses in the cluster directory again"
            );
            feed.set_admin(Cluster::open(&options.directory)?.connect_admin().await?);
        }
        let (is_finished, mut lines) = match feed.read_lines().await? {
            Some(lines) => (false, lines),
            None if arguments.once => (true, Vec::new()),
            None => {
                feed.wait_for_snapshot().await;
                continue;
            }
        };
        if lines.is_empty() && !is_finished && save_time.elapsed() < IDLE_SAVE_PERIOD {
            continue;
        }
        // A consumer that saved the old cursor with these lines would get them again after a restart.
        let prints_cursor = arguments.print_cursor && !feed.is_within_epoch();
        lines.extend(prints_cursor.then(|| FeedLine::Cursor { cursor: feed.cursor.clone() }));
        let write_time = Instant::now();
        write_lines(&mut output, &lines).context("cannot write to standard output")?;
        if !arguments.print_cursor {
            wait_until_delivered(&output).await?;
            write_durably(&path, &serde_json::to_string(&feed.cursor)?)?;
        }
        if is_finished {
            return Ok(());
        }
        feed.extend_silence_timeout(write_time.elapsed());
        save_time = Instant::now();
    }
}

/// Each write ends with a whole line.
fn write_lines(output: &mut File, lines: &[FeedLine]) -> io::Result<()> {
    lines.chunks(LINES_PER_WRITE).try_for_each(|lines| {
        let mut bytes = Vec::new();
        for line in lines {
            serde_json::to_writer(&mut bytes, line)?;
            bytes.push(b'\n');
        }
        output.write_all(&bytes)
    })
}

/// Removes the unfinished line with which a killed run may have ended the file `output`. The cursor
/// does not cover that line.
fn remove_torn_line(output: &File) -> Option<()> {
    let length = output.metadata().ok().filter(|metadata| metadata.is_file())?.len();
    let start = length.saturating_sub(MAX_TORN_LINE_BYTES);
    let mut tail = vec![0; (length - start) as usize];
    // `output` is usually open for writing only.
    File::open("/dev/stdout").ok()?.read_exact_at(&mut tail, start).ok()?;
    let line = tail.rsplit(|byte| *byte == b'\n').next().filter(|line| !line.is_empty())?;
    let is_ours = line.iter().zip(br#"{"type":""#).all(|(actual, expected)| actual == expected);
    is_ours.then(|| output.set_len(length - line.len() as u64).ok())?
}
