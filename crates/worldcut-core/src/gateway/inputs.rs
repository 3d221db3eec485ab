//! Forwards clients' inputs, and repeats each client's newest one until its server has it.
//!
//! A server answers only a repeat, so a steady stream of inputs costs no events and no timers.

use std::time::Duration;

use bytes::Bytes;
use worldcut_client::protocol::{ErrorCode, GatewayError, InputFrame, MAX_INPUT_BYTES};
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::session::RequestKind;

use super::context::Context;
use super::retry::compute_backoff;
use super::session::Session;

const FIRST_REPEAT_DELAY: Duration = Duration::from_millis(75);
const MAX_REPEAT_DELAY: Duration = Duration::from_secs(1);

/// A connection's newest input, until its server confirms it.
pub(super) struct PendingInput {
    pub number: u64,
    json: Bytes,
    send_count: u32,
    /// `None` if the input has to be sent now.
    repeat_time: Option<Time>,
}

impl PendingInput {
    pub(super) fn is_due(&self) -> bool {
        self.repeat_time.is_none()
    }

    pub(super) fn make_due(&mut self) {
        self.repeat_time = None;
    }
}

impl Session {
    pub(super) fn handle_input(
        &mut self,
        InputFrame { generation, number, input }: InputFrame,
        context: &Context,
    ) -> Result<(), GatewayError> {
        let json = input.into_bytes();
        if json.len() > MAX_INPUT_BYTES {
            let message = format!("`input` has {} bytes, above {MAX_INPUT_BYTES}", json.len());
            return Err(GatewayError::new(ErrorCode::Malformed, message));
        }
        if self.is_synced_in(generation, context)
            && self.input.as_ref().is_none_or(|pending| pending.number < number)
        {
            self.input = Some(PendingInput { number, json, send_count: 0, repeat_time: None });
        }
        Ok(())
    }

    pub(super) fn pop_input(&mut self, now: Time) -> Option<RequestKind> {
        let input = self.input.as_mut().filter(|input| input.is_due())?;
        let delay = compute_backoff(FIRST_REPEAT_DELAY, input.send_count, MAX_REPEAT_DELAY);
        (input.send_count, input.repeat_time) = (input.send_count + 1, Some(now + delay));
        let (number, json) = (input.number, input.json.clone());
        Some(RequestKind::Input { number, is_repeat: input.send_count > 1, json })
    }

    /// Makes an input due that no later one has replaced in time, and returns whether it did.
    pub(super) fn expire_input(&mut self, now: Time) -> bool {
        let input = self.input.as_mut().filter(|it| it.repeat_time.is_some_and(|time| time <= now));
        let has_expired = input.map(PendingInput::make_due).is_some();
        if has_expired {
            self.destination_attempt_count = self.destination_attempt_count.saturating_sub(1);
        }
        has_expired
    }
}
