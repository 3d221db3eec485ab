//! Limits each actor's rate of actions and its share of the tick thread.
//!
//! Every connection of an actor, through any gateway, ends at the actor's server, so a reconnect
//! resets neither limit (`journal/decisions/actor-limits.md`).

use std::time::Duration;

use foldhash::fast::FixedState;
use indexmap::IndexMap;
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::session::{BURST_FRAME_COUNT, count_frame_units};
use worldcut_protocol::settings::Settings;

/// An idle actor may use what it is allowed in this time at once.
const BURST_DURATION: Duration = Duration::from_secs(2);

/// The state of the generic cell rate algorithm, for both limits.
#[derive(Default)]
struct Usage {
    /// The times at which the actor's past actions, and their handler time, no longer count.
    rate_expiry: Time,
    handler_time_expiry: Time,
    /// Present while the actor is over a limit.
    resume_time: Option<Time>,
}

#[derive(Default)]
pub(super) struct ActorLimits(IndexMap<ObjectId, Usage, FixedState>);

impl ActorLimits {
    /// Records an action of `byte_count` bytes. Returns whether the next one of `actor` must wait for
    /// [`Self::resume_actors`].
    pub(super) fn charge_action(
        &mut self,
        actor: ObjectId,
        start_time: Time,
        byte_count: usize,
        handler_time: Duration,
        settings: &Settings,
    ) -> bool {
        let usage = self.0.entry(actor).or_default();
        let frame_period = Duration::from_secs(1) / settings.gateway.max_frames_per_s.get();
        usage.rate_expiry =
            usage.rate_expiry.max(start_time) + frame_period * count_frame_units(byte_count);
        let time_charge = handler_time * 100 / settings.server.max_player_time_percent.get();
        // A pause of the process looks like one slow handler, and must not block its player for long.
        let time_charge = time_charge.min(handler_time + BURST_DURATION);
        usage.handler_time_expiry = usage.handler_time_expiry.max(start_time) + time_charge;

        let rate_burst = BURST_DURATION + frame_period * BURST_FRAME_COUNT;
        let resume_time = Time::max(
            usage.rate_expiry.saturating_sub(rate_burst),
            usage.handler_time_expiry.saturating_sub(BURST_DURATION),
        );
        usage.resume_time = (resume_time > start_time + handler_time).then_some(resume_time);
        usage.resume_time.is_some()
    }

    /// Calls `resume` for each actor that is within its limits again, and forgets the idle ones.
    pub(super) fn resume_actors(&mut self, now: Time, mut resume: impl FnMut(ObjectId)) {
        self.0.retain(|actor, usage| {
            if usage.resume_time.take_if(|time| *time <= now).is_some() {
                resume(*actor);
            }
            usage.rate_expiry.max(usage.handler_time_expiry) > now
        });
    }
}
