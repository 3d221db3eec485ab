//! Keeps a player's text from starting a line of the log, and from controlling a terminal.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::cell::Cell;
use std::fmt::{self, Display, Write as _};
use std::io::{self, Write as _};
use std::panic::{self, PanicHookInfo};
use std::thread;

use tracing_subscriber::field::RecordFields;
use tracing_subscriber::fmt::FormatFields;
use tracing_subscriber::fmt::format::{DefaultFields, Writer};

fn needs_escape(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}' | '\u{2029}')
}

/// Writes each control character as a JSON escape sequence, so JSON stays valid and equal.
struct EscapingWriter<W> {
    output: W,
    keeps_layout: bool,
}

impl<W: fmt::Write> fmt::Write for EscapingWriter<W> {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        text.chars().try_for_each(|character| match character {
            '\n' | '\t' if self.keeps_layout => self.output.write_char(character),
            '\n' => self.output.write_str("\\n"),
            _ if needs_escape(character) => write!(self.output, "\\u{:04x}", u32::from(character)),
            _ => self.output.write_char(character),
        })
    }
}

fn escape_text(text: impl Display, keeps_layout: bool) -> String {
    let mut writer = EscapingWriter { output: String::new(), keeps_layout };
    _ = write!(writer, "{text}");
    writer.output
}

/// Returns `text` with every control character escaped, other than line breaks and tabs.
pub(crate) fn escape_output(text: impl Display) -> String {
    escape_text(text, true)
}

/// Formats the message and the fields of each event and span on one line.
pub(crate) struct EscapedFields;

impl<'a> FormatFields<'a> for EscapedFields {
    fn format_fields<R: RecordFields>(&self, output: Writer<'a>, fields: R) -> fmt::Result {
        let mut writer = EscapingWriter { output, keeps_layout: false };
        DefaultFields::new().format_fields(Writer::new(&mut writer), fields)
    }
}

thread_local! {
    static DEFERS_BACKTRACES: Cell<bool> = const { Cell::new(false) };
}

/// Replaces the standard panic hook, which prints a message as it is and on a line of its own.
///
/// A hook that the game has set stays. It may call the standard one, so it gets a message that has
/// control characters only in escaped form, as the panic of another thread.
pub(crate) fn escape_panic_messages() {
    let (hook, standard_hook) = (panic::take_hook(), panic::take_hook());
    if std::ptr::eq(&*hook, &*standard_hook) {
        return panic::set_hook(Box::new(print_panic));
    }
    panic::set_hook(Box::new(move |info| {
        if !info.payload_as_str().is_some_and(|message| message.contains(needs_escape)) {
            return hook(info);
        }
        let message = escape_text(info, false);
        match thread::Builder::new().spawn(move || panic::panic_any(message)) {
            Ok(thread) => _ = thread.join(),
            Err(_) => print_panic(info),
        }
    }));
}

fn print_panic(info: &PanicHookInfo) {
    let (thread, backtrace) = (thread::current(), Backtrace::capture());
    let name = thread.name().unwrap_or("<unnamed>");
    let text = escape_text(format_args!("thread '{name}' {info}"), false) + "\n";
    _ = io::stderr().write_all(text.as_bytes());
    if backtrace.status() == BacktraceStatus::Captured {
        print_backtrace(backtrace);
    }
}

/// Runs `hook` for a panic that the process survives, and whose thread must not wait for a backtrace.
pub(super) fn defer_backtraces(hook: impl FnOnce()) {
    DEFERS_BACKTRACES.set(true);
    hook();
    DEFERS_BACKTRACES.set(false);
}

/// Formatting resolves the symbols, which takes about 150 ms the first time.
fn print_backtrace(backtrace: impl fmt::Display + Send + 'static) {
    let print =
        move || _ = io::stderr().write_all(format!("stack backtrace:\n{backtrace}").as_bytes());
    match DEFERS_BACKTRACES.get() {
        true => _ = thread::Builder::new().name("backtrace".into()).spawn(print),
        false => print(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends the id of the thread that formats it.
    struct FakeBacktrace(std::sync::mpsc::Sender<thread::ThreadId>);

    impl fmt::Display for FakeBacktrace {
        fn fmt(&self, _: &mut fmt::Formatter<'_>) -> fmt::Result {
            self.0.send(thread::current().id()).map_err(|_| fmt::Error)
        }
    }

    #[test]
    fn only_a_deferred_backtrace_is_resolved_on_another_thread() {
        let (sender, thread_ids) = std::sync::mpsc::channel();
        defer_backtraces(|| print_backtrace(FakeBacktrace(sender.clone())));
        assert_ne!(thread_ids.recv().unwrap(), thread::current().id());
        print_backtrace(FakeBacktrace(sender));
        assert_eq!(thread_ids.try_recv().unwrap(), thread::current().id());
    }

    #[test]
    fn escaped_output_keeps_its_layout_and_the_value_of_its_json() {
        assert_eq!(escape_output("é\t\x1b[2J\r\n"), "é\t\\u001b[2J\\u000d\n");
        let value = serde_json::json!({"name": "\u{9b}2J\x7f\u{2028}\\\u{85}\n"});
        let text = escape_output(&value);
        assert!(text.is_ascii() && !text.contains(needs_escape), "{text}");
        assert_eq!(serde_json::from_str::<serde_json::Value>(&text).unwrap(), value);
    }
}
