# A new space repeated ticks for a member that had arrived first, and an empty one could tick

**Found by** an independent model tester of the game API.

**How it showed.** A room with 9,000 monsters was created on another server, and its initializer admitted a player. The room's system then saw that player in ticks that its zone had already run.
Separately, `set_ticking(true)` made an empty space run its systems.

**Causes.** The member's arrival row hides it from ticks that it has had. It was removed once the space had passed that tick, and a space in transit counted as current.
`set_ticking` ignored the number of members.

**Fixes.** While the space's object is absent, the row stays for as many ticks as a space can make up for. `write_ticking` never starts an empty space, other than a cell.

**Tests.** `a_space_that_arrives_after_its_member_repeats_none_of_that_members_ticks` and `an_empty_space_does_not_tick_whatever_the_game_requests`.

**Cost.** One lookup in each tick for each member that has just arrived.
