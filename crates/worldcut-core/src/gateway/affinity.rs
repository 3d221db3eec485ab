//! Decides when a client is told to move to the gateway on its actor's machine.

use std::collections::BTreeMap;
use std::time::Duration;

use worldcut_client::protocol::{ErrorCode, GatewayError, Hello};
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::node::{NodeConfig, Time};
use worldcut_protocol::settings::GatewaySettings;
use worldcut_protocol::topology::Topology;

use super::retry::compute_backoff;

/// How many connections one heartbeat examines, and how many of them get a hint at most.
pub(super) const MAX_SCANNED_PER_HEARTBEAT: usize = 512;
pub(super) const MAX_HINTS_PER_HEARTBEAT: usize = 20;
/// An actor that leaves a machine again within this time causes no hint.
const FIRST_HINT_DELAY: Duration = Duration::from_millis(500);
const MAX_HINT_DELAY: Duration = Duration::from_secs(60);
/// A gateway with up to this many connections has time to spare, whatever the others have.
const MIN_MOVE_LIMIT: u32 = 500;

/// Returns the URL at which clients reach `gateway`.
pub fn format_gateway_url(
    topology: &Topology,
    settings: &GatewaySettings,
    gateway: NodeId,
) -> String {
    if let Some(template) = &settings.public_url {
        return template.replace("{index}", &gateway.index.to_string());
    }
    let scheme = if settings.tls_certificate.is_some() { "wss" } else { "ws" };
    topology.format_public_url(gateway, scheme)
}

pub(super) struct Affinity {
    id: NodeId,
    settings: GatewaySettings,
    /// For each server on another machine, that machine's gateway and its URL.
    targets: BTreeMap<NodeId, (NodeId, String)>,
    /// That of the last ticket.
    pub mean_connection_count: u32,
}

impl Affinity {
    pub(super) fn new(config: &NodeConfig) -> Self {
        let settings = config.settings.gateway.clone();
        let mut affinity =
            Self { id: config.id, settings, targets: BTreeMap::new(), mean_connection_count: 0 };
        affinity.set_topology(&config.topology);
        affinity
    }

    pub(super) fn set_topology(&mut self, topology: &Topology) {
        // A URL that all gateways share is a load balancer's, so a hint could select none of them.
        let is_shared =
            self.settings.public_url.as_ref().is_some_and(|url| !url.contains("{index}"));
        if !self.settings.affinity || is_shared {
            return;
        }
        let gateways = topology.list_nodes(Role::Gateway);
        let mut gateways: BTreeMap<_, _> =
            gateways.map(|gateway| (topology.get_machine(gateway), gateway)).collect();
        gateways.remove(&topology.get_machine(self.id));
        let find_target = |server| {
            let gateway = *gateways.get(&topology.get_machine(server))?;
            Some((server, (gateway, format_gateway_url(topology, &self.settings, gateway))))
        };
        self.targets = topology.list_nodes(Role::Server).filter_map(find_target).collect();
    }

    /// Returns the URL for a hint, if one is due for a connection whose actor is on `server`.
    pub(super) fn poll_hint(
        &self,
        now: Time,
        timer: &mut HintTimer,
        server: NodeId,
    ) -> Option<String> {
        let target = self.targets.get(&server);
        timer.set_target(now, target.map(|(gateway, _)| *gateway));
        target.filter(|_| timer.poll_expiry(now)).map(|(_, url)| url.clone())
    }

    /// A crowd on one machine would overload its gateway's one thread (`journal/decisions/affinity.md`), and
    /// must leave it sockets for logins and for the clients of a gateway that fails.
    pub(super) fn check_capacity(
        &self,
        hello: &Hello,
        connection_count: u32,
    ) -> Result<(), GatewayError> {
        let fair_count = MIN_MOVE_LIMIT.max(self.mean_connection_count / 5 * 6);
        let max_count = fair_count.min(self.settings.max_connections / 2);
        if hello.location.is_some() && connection_count > max_count {
            let message = format!(
                "this gateway has {connection_count} connections, and takes moves up to {max_count}"
            );
            return Err(GatewayError::new(ErrorCode::Declined, message));
        }
        Ok(())
    }
}

/// Repeats a connection's hint with exponential backoff, since its client may never follow it.
#[derive(Default)]
pub(super) struct HintTimer {
    target: Option<NodeId>,
    started_at: Time,
    hint_count: u32,
}

impl HintTimer {
    fn set_target(&mut self, now: Time, target: Option<NodeId>) {
        if target != self.target {
            *self = Self { target, started_at: now, hint_count: 0 };
        }
    }

    fn poll_expiry(&mut self, now: Time) -> bool {
        let delay = compute_backoff(FIRST_HINT_DELAY, self.hint_count, MAX_HINT_DELAY);
        let is_expired = now >= self.started_at + delay;
        if is_expired {
            (self.started_at, self.hint_count) = (now, self.hint_count + 1);
        }
        is_expired
    }
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::topology::{Machine, WorldMap};

    use super::*;

    #[test]
    fn settings_choose_the_url_of_a_hint_or_turn_hints_off() {
        let machines = ["a", "b"].map(|host| Machine { host: host.into(), rack: 0 });
        let topology = Topology::new(machines.into(), WorldMap::new(2, 1), |_| 7);
        for (json, expected) in [
            (r#"{}"#, Some("ws://b:7")),
            (r#"{"tls_certificate": "a.pem"}"#, Some("wss://b:7")),
            (r#"{"public_url": "wss://g{index}.example"}"#, Some("wss://g1.example")),
            (r#"{"public_url": "wss://play.example"}"#, None),
            (r#"{"affinity": false}"#, None),
        ] {
            let (id, settings) =
                (NodeId::new(Role::Gateway, 0), serde_json::from_str(json).unwrap());
            let mut affinity =
                Affinity { id, settings, targets: BTreeMap::new(), mean_connection_count: 0 };
            affinity.set_topology(&topology);
            assert!(affinity.targets.values().map(|(_, url)| url).eq(expected), "{json}");
        }
    }
}
