# An isolated gateway ran a banned player's actions when it returned

**Found by** a model; it was a known issue without a recorded reporter.

**How it showed.** A gateway was cut off from every machine, and `player ban` returned without it. The actions that the player sent afterwards ran when the partition ended: in 2 of 5 runs
on real processes in network namespaces, and in 0 of 5 with the fix. That needs a client that stays without a `pong`, so the simulator's clients cannot show it.

**Cause.** A gateway without a leader keeps its players, since the managers may all be down. It repeats actions at once, and gets the bans only in answer to a status.

**Fix.** From its leader's timeout until the next list of bans, a gateway marks its batches and its status. A server that hears a leader drops the actions and inputs of
such a batch, and the leader answers such a status with the list. The gateway then closes the banned players' connections, and repeats the others' actions.

This fix was incomplete. [Another](one-way-partition-runs-banned-actions.md) has replaced it and its tests.

**Rejected.** Holding actions in the gateway would stop play during every outage of the managers. Sending the bans to the servers would cost the leader a list for each server.

**Tests.** `actions_are_marked_from_a_timeout_of_the_leader_until_its_bans_arrive`, `a_gateway_that_may_lack_bans_has_its_actions_run_only_while_the_server_hears_no_leader`,
`a_gateway_that_may_lack_bans_gets_them_although_it_has_their_version`.

**Cost.** A flag in two messages. After an outage of the leader of over the failure timeout, each gateway with players gets the whole list, and actions wait for that and for their repeat.

**Limits.** The banned player stays connected during the partition. An action that the gateway sent before its timeout, and so before the command returned, can still arrive late.
So can any action at a server that has had no directive since the ban.
