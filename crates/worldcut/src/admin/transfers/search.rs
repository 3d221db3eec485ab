//! Finds the records of one object or item, and what they leave unexplained of an object's holdings.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use serde::Serialize;
use worldcut_protocol::codec;
use worldcut_protocol::ids::{Currency, Epoch, ObjectId};
use worldcut_protocol::protocol::admin::SnapshotInfo;
use worldcut_protocol::protocol::transfers::KeyFilter;
use worldcut_protocol::transfers::{Coverage, Entry, Key, Reader, list_possible_spans};

use super::order::sort_causally;
use super::record::{RecordKind, format_record_time, is_revoked};
use super::{STORE_TIMEOUT, TransferGap, TransferRecord, run_reader};
use crate::admin::{AdminClient, ObjectRecord, SnapshotReader, parse_time};

/// Records have the time of their server, and snapshots that of the leader. This covers the difference.
const MAX_CLOCK_SKEW_MS: u64 = 60_000;
/// How long a search waits for a store that has yet to extract or to search the records.
const PENDING_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) struct TransferQuery {
    pub key: Key,
    pub min_unix_time_ms: u64,
    /// The search fails with [`TooManyRecords`] if it finds more records than this.
    pub max_record_count: usize,
}

/// A search has exceeded this `max_record_count`, which repeating it does not change.
#[derive(Debug, thiserror::Error)]
#[error("more than {0} records match; shorten `since`")]
pub(crate) struct TooManyRecords(pub usize);

/// Returns the Unix time in milliseconds that an age or a time stands for.
pub(crate) fn parse_since(text: &str) -> Result<u64> {
    let time = match (humantime::parse_duration(text), parse_time(text)) {
        (Ok(age), _) => SystemTime::now().checked_sub(age).unwrap_or(UNIX_EPOCH),
        (_, Ok(time)) => time,
        _ => {
            bail!("{text:?} is neither an age such as 24h nor a time such as 2027-01-09T21:30:00Z")
        }
    };
    Ok(time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64)
}

#[derive(Serialize)]
pub(crate) struct TransferReport {
    /// The newest snapshot, up to which the log was read.
    pub snapshot: Epoch,
    /// The object of the query, if it exists in `snapshot`.
    pub object: Option<ObjectRecord>,
    /// Oldest first.
    pub records: Vec<TransferRecord>,
    pub gaps: Vec<TransferGap>,
    /// The snapshot since which the object's records were compared with its holdings.
    pub compared_since: Option<Epoch>,
    /// For an object, a sentence that says from when on its excluded currency is known.
    pub comparison_note: Option<String>,
}

impl AdminClient {
    pub(crate) async fn search_transfers(&self, query: TransferQuery) -> Result<TransferReport> {
        let (newest, snapshots) =
            tokio::try_join!(self.open_snapshot(None), self.list_snapshots())?;
        let (snapshot, placement) = (newest.get_snapshot().id, &newest.placement);
        let find_object = async {
            match query.key {
                Key::Object(object) => newest.find_object(object).await,
                Key::Item(_) => Ok(None),
            }
        };
        let candidates = Vec::from_iter(snapshots.iter().filter(|info| {
            matches!(query.key, Key::Object(_))
                && info.is_retained
                && info.id < snapshot
                && !is_revoked(placement, placement.lineage.locate(info.id))
        }));
        let min_time_ms = query.min_unix_time_ms;
        let start_time_ms = find_baseline_time(&candidates, newest.get_snapshot(), min_time_ms);
        // A snapshot has the time of its completion, which can be long after the next epoch's records.
        let first_baseline = candidates.iter().find(|info| info.unix_time_ms >= start_time_ms);
        let filter = KeyFilter {
            key: query.key,
            min_unix_time_ms: min_time_ms.saturating_sub(MAX_CLOCK_SKEW_MS),
            first_required_epoch: first_baseline.map_or(Epoch::MAX, |info| info.id + 1),
        };
        let first_epoch = find_first_epoch(&snapshots, filter.min_unix_time_ms);
        let ((entries, gaps), object) =
            tokio::try_join!(newest.read_entries(&query, filter, first_epoch), find_object)?;
        let entries = entries.iter().map(|bytes| codec::decode(bytes));
        let entries = entries.collect::<Result<Vec<_>, _>>()?;
        let records = sort_causally(&entries, query.key)
            .into_iter()
            .map(|entry| TransferRecord::from_entry(entry, placement));
        let object = object.map(|object| ObjectRecord { payload: None, ..object });
        let mut report = TransferReport {
            snapshot,
            object,
            records: records.collect(),
            gaps,
            compared_since: None,
            comparison_note: matches!(query.key, Key::Object(_)).then(|| {
                "No retained snapshot suits this period, so no unrecorded amount is known.".into()
            }),
        };

        let gaps = report.gaps.iter().filter(|gap| !gap.is_revoked(placement));
        let last_gap = gaps.map(|gap| gap.last_epoch).max().unwrap_or(0);
        let baseline = candidates
            .iter()
            .find(|info| info.id >= last_gap && info.unix_time_ms >= start_time_ms);
        // Retention can remove the baseline at any time, which must not hide the records.
        if let (Key::Object(id), Some(baseline)) = (query.key, baseline)
            && let Ok(older) = self.open_snapshot(Some(baseline.id)).await
            && let Ok(before) = older.find_object(id).await
        {
            report.compared_since = Some(baseline.id);
            let time = format_record_time(baseline.unix_time_ms);
            report.comparison_note = Some(format!(
                "Its holdings are accounted for since snapshot {} of {time}.",
                baseline.id
            ));
            report.add_unrecorded_amount(id, (baseline, before), &newest);
        }
        report.records.retain(|it| it.unix_time_ms >= query.min_unix_time_ms || it.id.is_none());
        Ok(report)
    }
}

impl SnapshotReader {
    /// Returns every record that leads `object` from snapshot `base_id` to this one, in no order, or the
    /// reason why the log lacks some.
    pub(in crate::admin) async fn list_records_after(
        &self,
        object: ObjectId,
        base_id: Epoch,
    ) -> Result<Result<Vec<TransferRecord>, String>> {
        let (key, placement) = (Key::Object(object), &self.placement);
        if is_revoked(placement, placement.lineage.locate(base_id)) {
            return Ok(Err(format!("a restore has revoked snapshot {base_id}")));
        }
        let query = TransferQuery { key, min_unix_time_ms: 0, max_record_count: usize::MAX };
        let filter =
            KeyFilter { key, min_unix_time_ms: u64::MAX, first_required_epoch: base_id + 1 };
        let (entries, gaps) = self.read_entries(&query, filter, base_id + 1).await?;
        if let Some(gap) =
            gaps.iter().find(|it| it.last_epoch > base_id && !it.is_revoked(placement))
        {
            return Ok(Err(gap.to_string()));
        }
        let decode = |bytes| Ok(TransferRecord::from_entry(&codec::decode(bytes)?, placement));
        let mut records = entries.iter().map(|it| decode(it)).collect::<Result<Vec<_>>>()?;
        records.retain(|record| record.epoch > base_id && !record.revoked);
        Ok(Ok(records))
    }

    /// Returns the distinct encoded entries that match `filter` up to this snapshot, and the gaps from
    /// `first_epoch` on.
    async fn read_entries(
        &self,
        query: &TransferQuery,
        filter: KeyFilter,
        first_epoch: Epoch,
    ) -> Result<(Vec<Bytes>, Vec<TransferGap>)> {
        let (placement, snapshot) = (&self.placement, self.get_snapshot().id);
        let first_epoch = first_epoch.min(filter.first_required_epoch).min(snapshot);
        let ranges = list_possible_spans(&placement.lineage, snapshot);
        let shards = Vec::from_iter(placement.topology.map.list_shards());
        let epochs = Coverage::from_ranges(ranges, shards.into_iter()).clip(first_epoch..=snapshot);

        let mut mailbox = self.admin.connection.open_mailbox();
        let mut reader = Reader::new(mailbox.id, epochs, placement, STORE_TIMEOUT)
            .with_key(filter)
            .with_pending_timeout(PENDING_TIMEOUT);
        let (mut entries, max_count) = (BTreeMap::new(), query.max_record_count);
        let mut match_count = 0;
        run_reader(&self.admin.connection, &mut mailbox, &mut reader, |batch| {
            for entry in Entry::decode_all(&batch.entries) {
                let (Entry { history, id, record }, bytes) = entry?;
                let is_new = id.epoch <= snapshot
                    && entries.insert((id, history), batch.entries.slice_ref(bytes)).is_none();
                match_count += usize::from(is_new && record.unix_time_ms >= query.min_unix_time_ms);
            }
            ensure!(match_count <= max_count, TooManyRecords(max_count));
            Ok(true)
        })
        .await?;
        if let Some(store) = reader.list_pending_holders().next() {
            bail!(
                "{store} is still extracting or searching the records up to snapshot {snapshot}; try again"
            );
        }
        Ok((entries.into_values().collect(), TransferGap::list_all(&reader)))
    }
}

impl TransferReport {
    /// Appends a record for the currency that `object` has gained since `baseline` without one.
    fn add_unrecorded_amount(
        &mut self,
        object: ObjectId,
        (baseline, before): (&SnapshotInfo, Option<ObjectRecord>),
        newest: &SnapshotReader,
    ) {
        let (at, time) =
            (newest.placement.lineage.locate(self.snapshot), newest.get_snapshot().unix_time_ms);
        let mut net = TransferRecord::new(object, RecordKind::Unrecorded, at, time);
        for (sign, state) in [(1, &self.object), (-1, &before)] {
            let Some(ObjectRecord { assets, .. }) = state else { continue };
            let amounts = assets.currencies.iter().chain([(&Currency::GOLD, &assets.gold)]);
            amounts
                .for_each(|(currency, amount)| net.add_amount(*currency, sign * *amount as i128));
        }
        for record in self.records.iter().filter(|it| it.epoch > baseline.id && !it.revoked) {
            let amounts = record.currencies.iter().chain([(&Currency::GOLD, &record.gold)]);
            amounts.for_each(|(currency, amount)| net.add_amount(*currency, -amount));
        }
        net.currencies.retain(|_, amount| *amount != 0);
        if net.gold != 0 || !net.currencies.is_empty() {
            net.note = Some(format!("net amount since snapshot {}", baseline.id));
            self.records.push(net);
        }
    }
}

/// Returns the earliest time of a snapshot with which the period from `min_time_ms` to `newest` is compared.
/// If none of `candidates` is in that period, this is the time of the last one.
fn find_baseline_time(
    candidates: &[&SnapshotInfo],
    newest: &SnapshotInfo,
    min_time_ms: u64,
) -> u64 {
    // `manager recover` records time 0 for a snapshot that only the stores know.
    let last = candidates.iter().rfind(|info| info.unix_time_ms > 0);
    let last = last.filter(|_| min_time_ms <= newest.unix_time_ms);
    last.map_or(min_time_ms, |info| info.unix_time_ms.min(min_time_ms))
}

/// Returns the epoch after the last of `snapshots` that is known to precede `unix_time_ms`.
fn find_first_epoch(snapshots: &[SnapshotInfo], unix_time_ms: u64) -> Epoch {
    // `manager recover` records time 0 for a snapshot that only the stores know.
    let earlier = snapshots.iter().rfind(|info| (1..unix_time_ms).contains(&info.unix_time_ms));
    earlier.map_or(0, |info| info.id + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_period_starts_at_its_times_offset() {
        assert_eq!(parse_since("1970-01-01T09:00:01.5+09:00").unwrap(), 1_500);
    }

    #[test]
    fn a_period_without_a_retained_snapshot_is_compared_with_the_last_one_of_any_age() {
        const DAY_MS: u64 = 86_400_000;
        let [first, last, newest] = [1, 2, 9]
            .map(|day| SnapshotInfo { unix_time_ms: day * DAY_MS, ..SnapshotInfo::default() });
        for (since_day, expected_day) in [(8, 2), (1, 1), (10, 10)] {
            let actual = find_baseline_time(&[&first, &last], &newest, since_day * DAY_MS);
            assert_eq!(actual, expected_day * DAY_MS);
        }
    }

    #[test]
    fn a_snapshot_without_a_time_hides_no_earlier_record() {
        let snapshots = [(1, 10), (5, 30), (9, 0)].map(|(id, unix_time_ms)| SnapshotInfo {
            id,
            unix_time_ms,
            ..SnapshotInfo::default()
        });
        assert_eq!(find_first_epoch(&snapshots, 20), 2);
    }
}
