//! Puts an action's id in the log of every server on which a handler runs for it.
//!
//! The id is the [`Cause`] that messages, replies and continuations inherit. Lines get it from the span
//! `action`, which a filter can select by its field `actor`.

use tracing::Span;
use worldcut_protocol::transfers::Cause;

use crate::api::{Context, Error, Result};

const TARGET: &str = "worldcut::actions";

impl Context<'_> {
    /// Returns the id of the client's action or operator's command for which this handler runs, directly
    /// or through messages and jobs. Logs and the transfer log have the same text. A timer has none.
    pub fn get_action_id(&self) -> Option<String> {
        let cause = self.get_cause();
        matches!(cause, Cause::Action { .. } | Cause::Command { .. }).then(|| cause.to_string())
    }

    /// Runs the game's `handler` for `tag`. At the level `debug`, an action's is logged, and the game's
    /// own lines get its id.
    #[inline]
    pub(crate) fn trace_handler<T>(
        &mut self,
        tag: u32,
        handler: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let span = match self.get_cause() {
            cause @ Cause::Action { actor, .. } => {
                tracing::debug_span!(target: TARGET, "action", actor = actor.0, id = %cause)
            }
            _ => Span::none(),
        };
        let result = span.in_scope(|| handler(self));
        if !span.is_none() {
            span.in_scope(|| self.log_run(tag, result.as_ref().err()));
        }
        result
    }

    /// Publishes that this handler has failed. The line for that has its action's id at any level.
    #[cold]
    pub(crate) fn leave_failed_handler(&mut self, error: &Error) {
        let span = match self.get_cause() {
            cause @ Cause::Action { actor, .. } => {
                tracing::info_span!(target: TARGET, "action", actor = actor.0, id = %cause)
            }
            _ => Span::none(),
        };
        span.in_scope(|| self.executor.leave_handler(self.game, Some(error)));
    }

    #[cold]
    fn log_run(&self, tag: u32, error: Option<&Error>) {
        let (handler, object) = (self.game.handler_names.get(&tag), self.id);
        let (epoch, code) = (self.executor.epoch, error.map(|error| &*error.code));
        tracing::debug!(target: TARGET, handler, %object, epoch, code, "a handler ran");
    }
}
