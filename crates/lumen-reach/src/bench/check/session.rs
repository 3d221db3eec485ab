//! Checks the frames of one session against the client protocol, without the SDK's help.

use std::collections::BTreeMap;

use worldcut_protocol::ids::{Epoch, Generation};

/// How many durable results of a session are kept for comparison with a repeated frame.
const REMEMBERED_DURABLE_COUNT: u64 = 16;

/// The name of a broken rule, and how it was broken.
pub type RuleViolation = (&'static str, String);

#[derive(Debug, Default)]
pub struct SessionChecker {
    generation: Generation,
    highest_sent: u64,
    highest_durable: u64,
    /// Every action up to this one is durable, and has been removed from `results`.
    forgotten: u64,
    results: BTreeMap<u64, SeenResult>,
}

#[derive(Debug)]
struct SeenResult {
    epoch: Epoch,
    digest: u64,
    generation: Generation,
    state: ResultState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ResultState {
    Provisional,
    /// A `sync` came after it, so the gateway must send the result again.
    Void,
    Durable,
}

impl SessionChecker {
    pub fn observe_submission(&mut self, seq: u64) {
        self.highest_sent = self.highest_sent.max(seq);
    }

    /// `is_restored` says that this `sync` is the first one after a `snapshot restore`.
    pub fn observe_sync(
        &mut self,
        generation: Generation,
        next_seq: u64,
        is_restored: bool,
    ) -> Result<(), RuleViolation> {
        if is_restored {
            *self = Self { generation: self.generation, ..Self::default() };
        }
        let previous_generation = std::mem::replace(&mut self.generation, generation);
        let highest_sent = std::mem::replace(&mut self.highest_sent, next_seq.saturating_sub(1));
        let lost_results = self.results.split_off(&next_seq);
        for result in self.results.values_mut() {
            if result.state == ResultState::Provisional {
                result.state = ResultState::Void;
            }
        }
        let build_violation = |rule, problem: String| {
            Err((
                rule,
                format!("sync of generation {generation} has next_seq {next_seq}, {problem}"),
            ))
        };
        if generation < previous_generation {
            build_violation("generation_order", format!("after generation {previous_generation}"))
        } else if next_seq <= self.highest_durable {
            build_violation(
                "durable_action_lost",
                format!("but seq {} was durable", self.highest_durable),
            )
        } else if next_seq > highest_sent + 1 {
            build_violation(
                "lost_action_started",
                format!("but the last live seq is {highest_sent}"),
            )
        } else if lost_results.values().any(|result| result.generation == generation) {
            build_violation(
                "loss_without_rollback",
                "but a later action had a result in it".to_owned(),
            )
        } else {
            Ok(())
        }
    }

    /// `digest` identifies the result's `ok`, `value` and `error`.
    pub fn observe_result(
        &mut self,
        seq: u64,
        epoch: Epoch,
        digest: u64,
    ) -> Result<(), RuleViolation> {
        if seq > self.highest_sent {
            return Err((
                "lost_action_started",
                format!("seq {seq} is not live, but has a result"),
            ));
        }
        let (generation, mut state) = (self.generation, ResultState::Provisional);
        if let Some(seen) = self.results.get(&seq) {
            let has_changed = seen.digest != digest;
            if seen.state == ResultState::Durable {
                state = ResultState::Durable;
            }
            if has_changed && state == ResultState::Durable {
                return Err(("durable_result_changed", format!("seq {seq} has a second result")));
            }
            if has_changed && seen.generation == generation {
                let example = format!("seq {seq} has two results in generation {generation}");
                return Err(("result_changed", example));
            }
        }
        if seq > self.forgotten {
            self.results.insert(seq, SeenResult { epoch, digest, generation, state });
        }
        Ok(())
    }

    pub fn observe_durable(&mut self, snapshot: Epoch, seq: u64) -> Result<(), RuleViolation> {
        if seq <= self.forgotten {
            return Ok(());
        }
        let result = self.results.get_mut(&seq).filter(|result| result.state != ResultState::Void);
        let Some(result) = result else {
            return Err(("durable_without_result", format!("seq {seq} in snapshot {snapshot}")));
        };
        if result.epoch > snapshot {
            let example = format!("seq {seq} of epoch {} in snapshot {snapshot}", result.epoch);
            return Err(("durable_too_early", example));
        }
        result.state = ResultState::Durable;
        self.highest_durable = self.highest_durable.max(seq);
        while let Some(oldest) = self.results.first_entry()
            && *oldest.key() == self.forgotten + 1
            && *oldest.key() + REMEMBERED_DURABLE_COUNT <= self.highest_durable
            && oldest.get().state == ResultState::Durable
        {
            self.forgotten = oldest.remove_entry().0;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a session in generation 1 whose seq 1 is durable, whose seq 2 has a provisional
    /// result of epoch 6, and whose seq 3 is unanswered. Each result's digest is its seq.
    fn create_checker() -> SessionChecker {
        let mut checker = SessionChecker::default();
        checker.observe_sync(1, 1, false).unwrap();
        (1..=3).for_each(|seq| checker.observe_submission(seq));
        checker.observe_result(1, 5, 1).unwrap();
        checker.observe_result(2, 6, 2).unwrap();
        checker.observe_durable(5, 1).unwrap();
        checker
    }

    fn get_rule(outcome: Result<(), RuleViolation>) -> &'static str {
        outcome.unwrap_err().0
    }

    #[test]
    fn a_rollback_may_change_a_provisional_result_and_lose_later_actions() {
        let mut checker = create_checker();
        assert_eq!(checker.observe_sync(2, 3, false), Ok(()));
        assert_eq!(checker.observe_result(1, 5, 1), Ok(()));
        assert_eq!(checker.observe_result(2, 30, 99), Ok(()));
        assert_eq!(checker.observe_durable(30, 2), Ok(()));
    }

    #[test]
    fn only_a_restore_may_lose_a_durable_action() {
        assert_eq!(get_rule(create_checker().observe_sync(2, 1, false)), "durable_action_lost");
        assert_eq!(create_checker().observe_sync(2, 1, true), Ok(()));
    }

    #[test]
    fn a_result_changes_only_with_a_rollback_and_never_once_durable() {
        assert_eq!(get_rule(create_checker().observe_result(2, 6, 99)), "result_changed");
        let mut checker = create_checker();
        checker.observe_sync(2, 3, false).unwrap();
        assert_eq!(get_rule(checker.observe_result(1, 5, 99)), "durable_result_changed");
    }

    #[test]
    fn a_lost_action_never_starts() {
        let mut checker = create_checker();
        checker.observe_sync(2, 2, false).unwrap();
        assert_eq!(get_rule(checker.observe_result(2, 30, 2)), "lost_action_started");
        assert_eq!(get_rule(checker.observe_sync(2, 3, false)), "lost_action_started");
    }

    #[test]
    fn a_reconnect_loses_no_answered_action() {
        assert_eq!(create_checker().observe_sync(1, 3, false), Ok(()));
        assert_eq!(get_rule(create_checker().observe_sync(1, 2, false)), "loss_without_rollback");
        assert_eq!(get_rule(create_checker().observe_sync(0, 3, false)), "generation_order");
    }

    #[test]
    fn durable_needs_a_live_result_that_the_snapshot_holds() {
        assert_eq!(get_rule(create_checker().observe_durable(9, 3)), "durable_without_result");
        assert_eq!(get_rule(create_checker().observe_durable(5, 2)), "durable_too_early");
        let mut checker = create_checker();
        checker.observe_sync(2, 3, false).unwrap();
        assert_eq!(get_rule(checker.observe_durable(30, 2)), "durable_without_result");
    }
}
