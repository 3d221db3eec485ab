# The timers and messages of an action escape its player's share (open)

**Found by** the model developer of the [limits on actors](../../decisions/actor-limits.md).

**How it shows.** A player's cheap actions each start a timer of 20 ms. Those take more than `server.max_player_time_percent` of the server. The scheduler still shares the time among objects and types.

**Cause.** Only the action's own handler is charged. A timer's row does not name a cause, and a message can run on a server that has none of the player's actions to delay.

**Considered, not built.**

| Option | Why not |
|---|---|
| Delay the timers of an actor that is over its share | They include the game's own, so a player could postpone a poison or an auction's end. |
| Charge each timer and message when it runs, and delay later actions | A burst of actions has started all its work by then. A message passes its cause on for good, so an endless chain would throttle one player for ever. |
| Charge the action the mean cost of each type that it starts | It also charges for timers that are canceled, as an idle timeout is in each action, and one pause of the process raises the mean for every player. |

The last two would slow games that work today. `limit_action_rate` bounds such an action.

**Test.** `known_issue_the_timers_of_a_player_count_towards_its_share`.
