//! The rates of `[load]`, and the phases that change them.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::{Kind, check_exponent, check_fraction, check_non_negative, check_range, check_weights};

/// Declares [`Load`], and [`Phase`] with an optional copy of each key.
macro_rules! define_load {
    ($($(#[$attribute:meta])* $key:ident: $type:ty,)*) => {
        /// The rates for the whole world at one time.
        #[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
        #[serde(default, deny_unknown_fields)]
        pub struct Load {
            $($(#[$attribute])* pub $key: $type,)*
        }

        /// Replaces keys of [`Load`] from `at_s` on.
        #[derive(Clone, Debug, PartialEq, Deserialize)]
        #[serde(deny_unknown_fields)]
        pub struct Phase {
            pub at_s: f64,
            #[serde(default)]
            pub ramp_s: f64,
            $(pub $key: Option<$type>,)*
        }

        impl Phase {
            fn ramp_keys(&self, load: &mut Load, progress: f64) {
                $(if let Some(target) = &self.$key {
                    load.$key.ramp_to(target, progress);
                })*
            }
        }
    };
}

define_load! {
    players: u32,
    actions_per_s: f64,
    /// Weights; they need not add up to 1.
    action_mix: BTreeMap<MixedAction, f64>,
    actor_zipf: f64,
    zipf_exponent: f64,
    neighbor_fraction: f64,
    view_updates_per_s: f64,
    reconnects_per_s: f64,
    resend_fraction: f64,
    simulation_messages_per_s: f64,
    payload_writes_per_s: f64,
    payload_write_bytes: u32,
    tick_cpu_ms: f64,
    migrations_per_min: f64,
    online_migration_fraction: f64,
    spawns_per_s: f64,
    /// See [`Load::get_despawns_per_s`].
    despawns_per_s: Option<f64>,
    burst: Burst,
    hotspot: Hotspot,
    // `Load` is stored: a new key goes last, with a new version in `upgrade_load`.
    /// See [`Load::get_view_object_count`].
    view_object_count: Option<u32>,
    moving_objects: u32,
}

/// A key of `action_mix`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MixedAction {
    Move,
    Inspect,
    Pay,
    Give,
    /// An offer and its acceptance.
    Trade,
    Steal,
    Buy,
    Sell,
    Deposit,
    Withdraw,
    Loot,
    Consume,
}

/// Multiplies action and simulation rates by `factor` for the first `length_ms` of each period.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Burst {
    pub period_s: f64,
    pub length_ms: f64,
    pub factor: f64,
}

/// Concentrates load on a few objects and servers. [`super::Layout::get_hot_set`] has the objects.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Hotspot {
    /// Indices of servers; empty means every server.
    pub servers: Vec<u32>,
    /// `None` means every kind.
    pub kind: Option<Kind>,
    /// 0 means all.
    pub objects: u32,
    pub action_fraction: f64,
    pub message_fraction: f64,
    pub inbound_fraction: f64,
    pub outbound_fraction: f64,
}

/// How a key moves from its old value to a phase's value. Tables switch at once.
trait Ramp: Clone {
    fn ramp_to(&mut self, target: &Self, _progress: f64) {
        self.clone_from(target);
    }
}

impl Ramp for Burst {}
impl Ramp for Hotspot {}
impl Ramp for BTreeMap<MixedAction, f64> {}

impl Ramp for f64 {
    fn ramp_to(&mut self, target: &Self, progress: f64) {
        *self = *self * (1.0 - progress) + target * progress;
    }
}

impl Ramp for u32 {
    fn ramp_to(&mut self, target: &Self, progress: f64) {
        let mut value = f64::from(*self);
        value.ramp_to(&f64::from(*target), progress);
        *self = value.round() as u32;
    }
}

impl<T: Ramp> Ramp for Option<T> {
    fn ramp_to(&mut self, target: &Self, progress: f64) {
        if let (Some(value), Some(target)) = (self, target) {
            value.ramp_to(target, progress);
        }
    }
}

impl Phase {
    /// Changes `load` as this phase does at `time_s`, which is at least `at_s`.
    pub(super) fn apply(&self, load: &mut Load, time_s: f64) {
        if self.despawns_per_s.is_some() {
            load.despawns_per_s = Some(load.get_despawns_per_s());
        }
        if self.view_object_count.is_some() {
            load.view_object_count = Some(load.get_view_object_count());
        }
        let elapsed_s = time_s - self.at_s;
        self.ramp_keys(load, if elapsed_s < self.ramp_s { elapsed_s / self.ramp_s } else { 1.0 });
    }
}

impl Load {
    /// Returns `despawns_per_s`, whose default is `spawns_per_s`.
    pub fn get_despawns_per_s(&self) -> f64 {
        self.despawns_per_s.unwrap_or(self.spawns_per_s)
    }

    /// Returns the most objects that a player sees at once, the player included. The default is 16.
    pub fn get_view_object_count(&self) -> u32 {
        self.view_object_count.unwrap_or(16)
    }

    /// Checks every value. The cluster has at most `server_count` servers.
    pub fn validate(&self, server_count: u32) -> Result<()> {
        for (key, rate) in [
            ("actions_per_s", self.actions_per_s),
            ("reconnects_per_s", self.reconnects_per_s),
            ("simulation_messages_per_s", self.simulation_messages_per_s),
            ("payload_writes_per_s", self.payload_writes_per_s),
            ("migrations_per_min", self.migrations_per_min),
            ("spawns_per_s", self.spawns_per_s),
            ("despawns_per_s", self.get_despawns_per_s()),
        ] {
            check_non_negative(key, rate)?;
        }
        for (key, fraction) in [
            ("neighbor_fraction", self.neighbor_fraction),
            ("resend_fraction", self.resend_fraction),
            ("online_migration_fraction", self.online_migration_fraction),
        ] {
            check_fraction(key, fraction)?;
        }
        check_exponent("actor_zipf", self.actor_zipf)?;
        check_exponent("zipf_exponent", self.zipf_exponent)?;
        check_range("view_updates_per_s", self.view_updates_per_s, 0.0, 20.0)?;
        check_range("view_object_count", self.get_view_object_count().into(), 1.0, 1024.0)?;
        check_range("tick_cpu_ms", self.tick_cpu_ms, 0.0, 1000.0)?;
        check_range("payload_write_bytes", self.payload_write_bytes.into(), 0.0, 16_777_216.0)?;
        if self.actions_per_s > 0.0 || !self.action_mix.is_empty() {
            check_weights("action_mix", self.action_mix.values())?;
        }
        self.burst.validate()?;
        self.hotspot.validate(server_count)
    }
}

impl Burst {
    /// Returns the integral of the rate factor from 0 to `time_s`. A rate of `r` per second
    /// schedules `r` times the difference of two such values between their times.
    pub fn integrate_factor(&self, time_s: f64) -> f64 {
        if self.length_ms == 0.0 {
            return time_s;
        }
        let length_s = self.length_ms / 1000.0;
        let burst_s = time_s.div_euclid(self.period_s) * length_s
            + time_s.rem_euclid(self.period_s).min(length_s);
        time_s + burst_s * (self.factor - 1.0)
    }

    /// Returns the rate factor at `time_s`.
    pub fn get_factor(&self, time_s: f64) -> f64 {
        let is_active = time_s.rem_euclid(self.period_s) * 1000.0 < self.length_ms;
        if is_active { self.factor } else { 1.0 }
    }

    fn validate(&self) -> Result<()> {
        check_non_negative("burst.period_s", self.period_s)?;
        check_range("burst.length_ms", self.length_ms, 0.0, self.period_s * 1000.0)?;
        check_range("burst.factor", self.factor, 0.0, 1000.0)
    }
}

impl Hotspot {
    /// Returns whether any action or message picks its target from the hot set.
    pub fn has_targets(&self) -> bool {
        self.action_fraction > 0.0 || self.message_fraction > 0.0
    }

    fn validate(&self, server_count: u32) -> Result<()> {
        for server in &self.servers {
            check_range("hotspot.servers", (*server).into(), 0.0, (server_count - 1).into())?;
        }
        check_fraction("hotspot.action_fraction", self.action_fraction)?;
        check_fraction("hotspot.message_fraction", self.message_fraction)?;
        check_fraction("hotspot.inbound_fraction", self.inbound_fraction)?;
        check_fraction("hotspot.outbound_fraction", self.outbound_fraction)?;
        ensure!(
            !self.servers.is_empty() || self.inbound_fraction + self.outbound_fraction == 0.0,
            "`hotspot.servers` must not be empty if `inbound_fraction` or `outbound_fraction` is set"
        );
        Ok(())
    }
}
