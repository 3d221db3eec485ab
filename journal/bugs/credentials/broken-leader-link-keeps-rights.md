# One broken link to the leader kept revoked rights alive

**Found by** an independent model tester, with network namespaces.

**How it showed.** Every packet between one gateway's host and the leader's was dropped. Routers bypassed the link, so the gateway stayed up. A revoked
operator minted gold through it, a banned player played on while `player ban` hung, and `/readyz` was 200 although no login got a ticket.

**Cause.** Routers carried a list of message kinds, and each later kind was missing from it: trust, bans, tickets, login grants, suspensions, split orders and
the release of copies. Heartbeats therefore proved nothing about the path of the rest. `credentials revoke` also ignored the gateways that had not confirmed it.

**Fix.**

- Every control message between a manager and another node is routed. The exceptions are listed instead: Raft, probes, and the two messages that set up routing.
- A gateway's status has the hash of the last trust that it got from a manager and applied. The leader answers a different hash with its own.
- A ticket has the leader's hash, and the gateway holds it until that trust is applied. Tokens are verified after the ticket, so a gateway that was down
  during `token-key retire` refuses that key from its first connection on.
- `revoke`, `retire` and `token-key` wait for each gateway that may serve clients, and otherwise fail with its name. `player ban` uses the same list, which now includes
  a gateway that has not yet reported to a new leader.
- A gateway without a directive for the failure timeout closes its operators' connections. It closes all others once a server reports that it hears a leader. Before, that
  took three cuts, which is 15 minutes at the longest interval.
- An independent model tester then showed that a *paused* gateway, which counts no missed heartbeat, ran actions that were sent after `revoke` had returned. A gateway now closes its connections after a pause of over the failure timeout
  (`a_gateway_forwards_no_action_after_a_pause_for_which_the_leader_counts_it_as_lost`). Its clients reconnect, and lose no action.

**The same mistake elsewhere.** A gateway that reached the leader, but did not hear it, blocked every login under `gateway.max_players`, and every ban. It now counts as cut off.
A gateway discarded each ticket whose ban list it lacked, so a wave of bans blocked logins. It now keeps the first ticket, and any list at or after that one suffices.

**Tests.** `bans_trust_and_tickets_need_no_direct_link_between_the_leader_and_a_gateway`, `a_socket_is_accepted_only_once_the_leaders_trust_is_applied`,
`a_socket_waits_for_no_ban_that_follows_its_first_ticket`, `a_gateway_closes_its_connections_if_only_the_servers_hear_a_leader`,
`a_gateway_without_a_leader_closes_an_operators_connection`, `a_retirement_fails_while_a_running_gateway_cannot_apply_it`.

**Cost.** The protocol between nodes has changed. A ticket crosses the routers, which adds their lingers to a login. After a change of the trust, logins wait for up to one heartbeat.
`revoke` fails if a gateway does not answer and no leader is reachable, where a majority of the managers used to suffice.

**Limits.** Commands are not routed: one whose host cannot reach the leader's fails after 15 s, and names the leader. A gateway that no server sends anything to learns
that it is cut off only from the result of a player's next actions.
