//! Limits how often a player may run one kind of action, by the generic cell rate algorithm.
//!
//! Its state is a row of the actor, so no reconnect, migration or restart resets it.

use std::time::Duration;

use worldcut_protocol::rows::{RowKey, tag};
use worldcut_protocol::settings::TICK_PERIOD;
use xxhash_rust::xxh3::xxh3_64;

use super::ActionHandler;
use crate::api::{Error, Game, Sender};

impl Game {
    /// Lets each player run action `name` `count` times at once, and then once in each `count`th of
    /// `period`, in world time. A further one fails with `rate_limited`. An action whose handler
    /// fails does not count, and neither does one of a service or an operator.
    ///
    /// # Panics
    /// If the action is not registered yet or already has a limit, or if `count` or `period` is 0.
    pub fn limit_action_rate(&mut self, name: &'static str, count: u32, period: Duration) {
        // No world gets that old, and no sum below can overflow.
        let period = period.min(Duration::from_micros(u64::MAX / 4));
        let interval_us = period.checked_div(count).unwrap_or_default().as_micros() as u64;
        assert!(interval_us > 0, "the rate limit of {name} needs a `count` and a `period` above 0");
        assert!(self.rate_limited_actions.insert(name), "action {name} has two rate limits");
        let handler = self.actions.remove(name);
        let handler = handler.unwrap_or_else(|| panic!("action {name} is not registered"));
        let key = RowKey::new(tag::ACTION_RATE, xxh3_64(name.as_bytes()));
        let burst_us = interval_us * u64::from(count - 1);
        let limited: ActionHandler = Box::new(move |context, fields| {
            if matches!(context.get_sender(), Sender::Service(_) | Sender::Operator) {
                return handler(context, fields);
            }
            let now_us = context.get_tick() * TICK_PERIOD.as_micros() as u64;
            let expiry_us = context.decode_row(key)?.unwrap_or(0).max(now_us);
            if expiry_us > now_us + burst_us {
                let delay_ms = (expiry_us - now_us - burst_us).div_ceil(1_000);
                let message =
                    format!("{name} is limited to {count} in {period:?}; retry in {delay_ms} ms");
                return Err(Error::new(Error::RATE_LIMITED, message));
            }
            handler(context, fields)?;
            // This row is no effect that a repeat of the action would double.
            context.record_effects_after_call();
            context.write_row(key, &(expiry_us + interval_us));
            Ok(())
        });
        self.actions.insert(name, limited);
    }
}
