# A gateway that could not send ran a banned player's actions when it could again

**Found by** a tester, in the [fix for an isolated gateway](isolated-gateway-runs-banned-actions.md).

**How it showed.** Every packet from one host was dropped, and `player ban` returned without its gateway. Once the fault ended, 5 of 6 banned players gained gold from actions that they had sent after that.

**Cause.** The gateway itself decided whether it might lack bans, by a timeout of its leader. The leader stops waiting for it after one failure timeout, and only then stops its directives.
The gateway's timeout thus came a whole failure timeout after the command could return.

**Fix.** The servers decide, without a timeout of the gateway. Each batch names its gateway's list, and each directive names the newest list for which a command may have returned.
A server drops the actions and inputs of a batch with an older list. The leader advances that list on the condition that also lets the command return,
so a ban delays no gateway that is in contact. A new leader starts with its catalog's list. The flag `may_lack_bans` is gone.

**Rejected**, without building them.

- The gateway compares a version in the directive. A ban that follows the loss of the gateway is in no directive that it receives.
- Servers enforce the catalog's newest list. Every kick would drop all players' actions until their gateways had it.
- A lease from an echo of the status. Directives would differ for each gateway, so routers could not share them.

**Tests.** `a_ban_is_enforced_from_its_reply_on_although_a_gateway_cannot_send`, `each_batch_names_the_last_list_of_bans_that_has_arrived`,
`a_gateway_that_lacks_an_enforced_ban_has_its_actions_run_only_while_the_server_hears_no_leader`.

**Cost.** Three integers in each directive and batch, and one more directive to the servers for each change. Gateways no longer get the whole list after each long election.

**Limits.** The directive leaves with the command's reply, and no server acknowledges it. One that misses it enforces the ban from the next, at most a heartbeat later.
A server that has had no directive since the ban runs every action.
