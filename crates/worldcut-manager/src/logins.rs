//! Grants logins to the gateways, so that all of them together stay within `gateway.max_players`.

use std::collections::BTreeMap;

use worldcut_protocol::ids::{Incarnation, NodeId};
use worldcut_protocol::protocol::control::GatewayStatus;
use worldcut_protocol::protocol::logins::{LoginGrant, PlayerCounts};

struct GatewayPlayers {
    incarnation: Incarnation,
    counts: PlayerCounts,
    /// The grant for `counts.grant_number`. It counts as used until a status has the next number.
    grant: Option<LoginGrant>,
}

/// The player counts that gateways have reported in one term.
#[derive(Default)]
pub(super) struct Logins {
    gateways: BTreeMap<NodeId, GatewayPlayers>,
}

impl Logins {
    /// Records `status`, and returns the grant that `gateway` waits for. There is none until each of
    /// `live_gateways` has reported in `term`.
    pub(super) fn handle_status(
        &mut self,
        term: u64,
        gateway: NodeId,
        &GatewayStatus { incarnation, players: counts, .. }: &GatewayStatus,
        live_gateways: impl Iterator<Item = NodeId>,
    ) -> Option<LoginGrant> {
        let known = self.gateways.get(&gateway).filter(|known| known.incarnation == incarnation);
        let is_outdated = |known: &GatewayPlayers| {
            counts.grant_number.wrapping_sub(known.counts.grant_number).cast_signed() < 0
        };
        if counts.term != term || known.is_some_and(is_outdated) {
            return None;
        }
        let grant =
            known.and_then(|it| it.grant).filter(|it| it.grant_number == counts.grant_number);
        self.gateways.insert(gateway, GatewayPlayers { incarnation, counts, grant });
        if grant.is_some() || counts.waiting_count == 0 {
            return grant;
        }
        let count_players = |gateway| {
            let GatewayPlayers { counts, grant, .. } = self.gateways.get(&gateway)?;
            Some(counts.admitted_count + grant.map_or(0, |grant| grant.login_count))
        };
        let player_count = live_gateways.map(count_players).sum::<Option<u32>>()?;
        let free_count = counts.max_count.unwrap_or(u32::MAX).saturating_sub(player_count);
        let grant = Some(LoginGrant {
            term,
            grant_number: counts.grant_number,
            login_count: counts.waiting_count.min(free_count),
            is_world_full: counts.waiting_count > free_count,
        });
        self.gateways.get_mut(&gateway)?.grant = grant;
        grant
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_pcg::Pcg64;
    use worldcut_protocol::ids::Role;

    use super::*;

    const MAX_PLAYER_COUNT: u32 = 50;

    fn deliver_counts(
        logins: &mut Logins,
        index: usize,
        players: PlayerCounts,
    ) -> Option<LoginGrant> {
        let gateways = (0..3).map(|index| NodeId::new(Role::Gateway, index));
        let status = GatewayStatus { players, ..GatewayStatus::default() };
        logins.handle_status(2, NodeId::new(Role::Gateway, index as u32), &status, gateways)
    }

    fn build_counts() -> PlayerCounts {
        let (grant_number, max_count) = (u64::MAX - 1, Some(MAX_PLAYER_COUNT));
        PlayerCounts { term: 2, grant_number, admitted_count: 0, waiting_count: 7, max_count }
    }

    #[test]
    fn grants_reach_the_limit_and_never_exceed_it_in_any_order_of_messages() {
        for seed in 0..200 {
            let (mut rng, mut logins) = (Pcg64::seed_from_u64(seed), Logins::default());
            let (mut gateways, mut statuses, mut grants) = ([build_counts(); 3], vec![], vec![]);
            for _ in 0..1_000 {
                let index = rng.random_range(0..gateways.len());
                statuses.push((index, gateways[index]));
                let first_index = statuses.len().saturating_sub(20);
                let (index, counts) = statuses[rng.random_range(first_index..statuses.len())];
                grants.push((index, deliver_counts(&mut logins, index, counts)));
                if let (index, Some(grant)) = grants[rng.random_range(first_index..grants.len())]
                    && grant.grant_number == gateways[index].grant_number
                {
                    gateways[index].grant_number = grant.grant_number.wrapping_add(1);
                    gateways[index].admitted_count += grant.login_count;
                }
            }
            let player_count: u32 = gateways.iter().map(|counts| counts.admitted_count).sum();
            assert_eq!(player_count, MAX_PLAYER_COUNT, "seed {seed}");
        }
    }

    #[test]
    fn a_new_leader_grants_nothing_until_every_live_gateway_follows_it() {
        let (mut logins, counts) = (Logins::default(), build_counts());
        let busy =
            PlayerCounts { admitted_count: MAX_PLAYER_COUNT - 1, waiting_count: 0, ..counts };
        for (index, counts) in
            [(1, counts), (2, PlayerCounts { term: 1, ..busy }), (0, counts), (2, busy)]
        {
            assert_eq!(deliver_counts(&mut logins, index, counts), None);
        }
        let grant = deliver_counts(&mut logins, 0, counts).unwrap();
        assert_eq!((grant.login_count, grant.is_world_full), (1, true));
    }
}
