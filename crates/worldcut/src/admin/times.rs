//! Parses the times that an operator gives.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};

/// Parses an RFC 3339 time. One without an offset is in UTC.
pub(crate) fn parse_time(text: &str) -> Result<SystemTime> {
    let parse = || {
        // `humantime` ignores an offset that follows a fraction, so it never gets one.
        let clock_index = text.find(':')?;
        let Some(index) = text[clock_index..].find(['+', '-']) else {
            return humantime::parse_rfc3339_weak(text).ok();
        };
        let (local, offset) = text.split_at(clock_index + index);
        let time = humantime::parse_rfc3339_weak(local).ok().filter(|_| !local.ends_with('Z'))?;
        match offset.split_at(1) {
            ("+", offset) => time.checked_sub(parse_offset(offset)?),
            (_, offset) => time.checked_add(parse_offset(offset)?),
        }
    };
    parse().context("expected a time such as 2027-01-09T21:30:00Z or 2027-01-10T06:30:00+09:00")
}

/// Parses `HH:MM`.
fn parse_offset(text: &str) -> Option<Duration> {
    let time = humantime::parse_rfc3339(&format!("1970-01-01T{text}:00Z")).ok()?;
    time.duration_since(SystemTime::UNIX_EPOCH).ok().filter(|_| text.len() == "HH:MM".len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_offset_is_applied_or_refused() {
        let expected = humantime::parse_rfc3339("2027-01-09T21:30:22.755Z").ok();
        for text in [
            "2027-01-09 21:30:22.755",
            "2027-01-09T21:30:22.755+00:00",
            "2027-01-10T06:30:22.755+09:00",
            "2027-01-09T18:00:22.755-03:30",
        ] {
            assert_eq!(parse_time(text).ok(), expected, "{text}");
        }
        for offset in
            ["+0900", "+09000", "+09", "+24:00", "+09:60", "Z+09:00", " 09:00", "+", "+é:00"]
        {
            assert!(parse_time(&format!("2027-01-10T06:30:22.755{offset}")).is_err(), "{offset}");
        }
    }
}
