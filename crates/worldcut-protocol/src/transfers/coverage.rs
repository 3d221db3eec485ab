//! Sets of epochs, for each history and shard.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::ids::{Epoch, ShardId};
use crate::lineage::{Cause, HistoryId, Lineage};

/// The epochs `first..=last` of one shard. Those that a rollback has abandoned have no records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Span {
    pub history: HistoryId,
    pub shard: ShardId,
    pub first: Epoch,
    pub last: Epoch,
}

impl Span {
    fn get_end(&self) -> (HistoryId, ShardId, Epoch) {
        (self.history, self.shard, self.last)
    }

    fn has_same_chain(&self, other: &Self) -> bool {
        (self.history, self.shard) == (other.history, other.shard)
    }
}

/// Its spans are sorted and not empty, and neither overlap nor touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Span>")]
pub struct Coverage(Vec<Span>);

impl From<Vec<Span>> for Coverage {
    fn from(mut spans: Vec<Span>) -> Self {
        spans.retain(|span| span.first <= span.last);
        spans.sort();
        spans.dedup_by(|next, previous| {
            let is_adjacent =
                next.has_same_chain(previous) && next.first <= previous.last.saturating_add(1);
            if is_adjacent {
                previous.last = previous.last.max(next.last);
            }
            is_adjacent
        });
        spans.shrink_to_fit();
        Self(spans)
    }
}

impl FromIterator<Span> for Coverage {
    fn from_iter<T: IntoIterator<Item = Span>>(spans: T) -> Self {
        Vec::from_iter(spans).into()
    }
}

impl Coverage {
    /// Returns each of `ranges` for each of `shards`.
    pub fn from_ranges(
        ranges: impl IntoIterator<Item = (HistoryId, RangeInclusive<Epoch>)>,
        shards: impl Iterator<Item = ShardId> + Clone,
    ) -> Self {
        Self::from_iter(ranges.into_iter().flat_map(|(history, epochs)| {
            let (first, last) = epochs.into_inner();
            shards.clone().map(move |shard| Span { history, shard, first, last })
        }))
    }

    pub fn from_union<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Self {
        parts.into_iter().flat_map(Self::list_spans).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn list_spans(&self) -> impl Iterator<Item = Span> + Clone {
        self.0.iter().copied()
    }

    /// Returns the highest epoch of any span, or 0.
    pub fn find_last_epoch(&self) -> Epoch {
        self.list_spans().map(|span| span.last).max().unwrap_or(0)
    }

    pub fn contains(&self, history: HistoryId, shard: ShardId, epoch: Epoch) -> bool {
        self.list_overlaps(Span { history, shard, first: epoch, last: epoch }).next().is_some()
    }

    /// Lists the parts of `span` that this coverage has, in order.
    fn list_overlaps(&self, span: Span) -> impl Iterator<Item = Span> {
        let start = (span.history, span.shard, span.first);
        let later = self.0[self.0.partition_point(|it| it.get_end() < start)..].iter();
        let overlaps =
            later.take_while(move |it| it.has_same_chain(&span) && it.first <= span.last);
        overlaps.map(move |it| Span {
            first: it.first.max(span.first),
            last: it.last.min(span.last),
            ..span
        })
    }

    pub fn intersect(&self, other: &Self) -> Self {
        let (short, long) =
            if self.0.len() < other.0.len() { (self, other) } else { (other, self) };
        Self(short.list_spans().flat_map(|span| long.list_overlaps(span)).collect())
    }

    pub fn subtract(&self, other: &Self) -> Self {
        let mut spans = Vec::new();
        for span in self.list_spans() {
            let mut next_epoch = Some(span.first);
            for overlap in other.list_overlaps(span) {
                if let Some(first) = next_epoch.filter(|first| *first < overlap.first) {
                    spans.push(Span { first, last: overlap.first - 1, ..span });
                }
                next_epoch = overlap.last.checked_add(1).filter(|epoch| *epoch <= span.last);
            }
            spans.extend(next_epoch.map(|first| Span { first, ..span }));
        }
        Self(spans)
    }

    /// Returns the part that is within `epochs`.
    pub fn clip(&self, epochs: RangeInclusive<Epoch>) -> Self {
        let (start, end) = epochs.into_inner();
        let clip = |it: Span| Span { first: it.first.max(start), last: it.last.min(end), ..it };
        self.list_spans().map(clip).collect()
    }
}

/// Lists the epochs up to `complete` in which each history of `lineage` has completed snapshots,
/// oldest first. A log without gaps covers those, whether or not a restore has abandoned them.
pub fn list_complete_spans(
    lineage: &Lineage,
    complete: Epoch,
) -> impl Iterator<Item = (HistoryId, RangeInclusive<Epoch>)> {
    let histories = lineage.list_histories();
    let ranges = histories.iter().map(move |history| {
        let bases = histories.iter().map(|it| it.base).filter(|base| base.history == history.id);
        let ends = bases.map(|base| base.epoch).chain(history.end.map(|(_, epoch)| epoch));
        let is_current = history.id == lineage.get_current().id;
        let last = if is_current { complete } else { ends.max().unwrap_or(0) };
        (history.id, history.first_epoch..=last)
    });
    ranges.filter(|(_, epochs)| !epochs.is_empty())
}

/// Like [`list_complete_spans`], but a branch that a fork has abandoned extends to the next history, since
/// nothing records its end. A reader of these spans therefore reports the rest of it as a gap.
pub fn list_possible_spans(
    lineage: &Lineage,
    complete: Epoch,
) -> impl Iterator<Item = (HistoryId, RangeInclusive<Epoch>)> {
    let histories = lineage.list_histories();
    let abandoned = histories.iter().enumerate().filter_map(|(index, history)| {
        let later = &histories[index + 1..];
        let fork = later.iter().find(|it| it.cause == Cause::Fork)?;
        let is_abandoned = history.end.is_none() && fork.base.history != history.id;
        is_abandoned.then(|| (history.id, history.first_epoch..=later[0].first_epoch - 1))
    });
    let mut spans = BTreeMap::from_iter(list_complete_spans(lineage, complete));
    spans.extend(abandoned);
    histories.iter().filter_map(move |history| spans.remove_entry(&history.id))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng};
    use rand_pcg::Pcg64Mcg;

    use super::*;
    use crate::lineage::History;

    fn list_points(coverage: &Coverage) -> BTreeSet<(HistoryId, ShardId, Epoch)> {
        let expand =
            |it: Span| (it.first..=it.last).map(move |epoch| (it.history, it.shard, epoch));
        coverage.list_spans().flat_map(expand).collect()
    }

    #[test]
    fn the_branch_that_a_fork_has_abandoned_may_have_records_up_to_the_next_history() {
        let mut lineage = Lineage::new(HistoryId(1));
        for (id, cause, base_epoch) in [(2, Cause::ColdStart, 5), (3, Cause::Fork, 207)] {
            let (base, first_epoch) = (lineage.locate(base_epoch), 100 * id);
            let id = HistoryId(id);
            lineage.add_history(History { id, cause, base, first_epoch, ..*lineage.get_current() });
        }
        let spans = Vec::from_iter(list_possible_spans(&lineage, 303).map(|(_, epochs)| epochs));
        assert_eq!(spans, [1..=199, 200..=207, 300..=303]);
    }

    #[test]
    fn operations_agree_with_those_of_a_set() {
        let mut random = Pcg64Mcg::seed_from_u64(1);
        let mut draw_span = || {
            let (history, shard) = (random.random_range(0..2), random.random_range(0..2));
            let (first, last) = (random.random_range(0..20), random.random_range(0..20));
            Span { history: HistoryId(history), shard: ShardId(shard), first, last }
        };
        for _ in 0..500 {
            let [left, right] = [(); 2].map(|()| Coverage::from_iter((0..9).map(|_| draw_span())));
            let (left_points, right_points) = (list_points(&left), list_points(&right));
            for (actual, expected) in [
                (left.subtract(&right), &left_points - &right_points),
                (left.intersect(&right), &left_points & &right_points),
                (Coverage::from_union([&left, &right]), &left_points | &right_points),
            ] {
                assert_eq!(list_points(&actual), expected);
                assert_eq!(actual.list_spans().collect::<Coverage>(), actual, "it is normalized");
            }
            for point @ (history, shard, epoch) in right_points {
                assert_eq!(left.contains(history, shard, epoch), left_points.contains(&point));
            }
        }
    }
}
