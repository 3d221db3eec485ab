//! Standard output, which may be a closed pipe, and progress bars on standard error.

use std::fmt::Display;
use std::io::{self, Write};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use comfy_table::{Table, presets};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;

use super::Options;
use crate::runtime::escape_output;

/// Prints a line, with control characters other than line breaks and tabs escaped. A closed pipe is no
/// error, so that the exit status depends on the command alone.
pub fn print_line(line: impl Display) -> Result<()> {
    let written = writeln!(io::stdout(), "{}", escape_output(line));
    ignore_closed_pipe(written.context("cannot write to standard output"))
}

/// Takes the `result` of writing to standard output, whose reader may have exited.
pub(super) fn ignore_closed_pipe(result: Result<()>) -> Result<()> {
    match result.as_ref().map_err(|error| error.downcast_ref().map(io::Error::kind)) {
        Err(Some(io::ErrorKind::BrokenPipe)) => Ok(()),
        _ => result,
    }
}

/// Prints `value` on one line.
pub fn print_json(value: &impl Serialize) -> Result<()> {
    print_line(serde_json::to_string(value)?)
}

/// Prints `value` with `--json`, and otherwise `text`.
pub(super) fn print_result(
    options: &Options,
    value: impl Serialize,
    text: impl Display,
) -> Result<()> {
    let printed = if options.is_json { print_json(&value) } else { print_line(text) };
    printed.context("the command has run, but its result is lost")
}

pub(super) fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(header).add_rows(rows);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}

pub(super) fn format_time(unix_time_ms: u64) -> String {
    let time = SystemTime::UNIX_EPOCH + Duration::from_millis(unix_time_ms);
    humantime::format_rfc3339_seconds(time).to_string()
}

/// Returns a progress bar that is drawn only on a terminal, and is cleared when it is dropped.
pub fn start_progress(message: &'static str) -> ProgressBar {
    let style = ProgressStyle::with_template("{spinner} {msg} {wide_bar} {pos}/{len} {elapsed}");
    let progress = ProgressBar::new(1).with_style(style.expect("the template is valid"));
    progress.enable_steady_tick(Duration::from_millis(100));
    progress.with_message(message).with_finish(ProgressFinish::AndClear)
}
