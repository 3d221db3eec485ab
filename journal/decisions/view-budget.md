# A budget for the searches of a view refresh

## Problem

A model tester put groups of 5 players and 40 monsters on one point, under a policy that shows each player its own group. Between 4,500 and 9,000 objects,
one refresh outlasted the watchdog: the server ended, and that zone's views stayed quarantined. The policy ran for every pair, 9 million times.

## Options

| Option | Verdict |
|---|---|
| Divide the refresh into steps within its tick | Not built. The watchdog would be satisfied, but each tick would still take over a second. |
| Pass only the nearest objects to the policy | Not built. It would hide a group's members for good, which is a wrong view. |
| Send frames to some players in each refresh | Not built. Everyone would see the world once in 7 s. |
| **Search for some players in each refresh, and check the current objects of the others** | Chosen. Only an object's entry is late. |

The budget counts candidates and not time, because the world has no clock and a seed must replay. A slow policy later got [limits in time](../bugs/views/slow-policy-reaches-watchdog.md) as well.

## Result

9,000 objects and 1,000 connected players in one zone, in the dev profile on a shared host, for 10 s: 200 ticks, 100 frames for each player, each with exactly its group, and no rollback.
A refresh took about 45 ms, and `status` called that server slow. By the budget, a player's turn comes every 7 s. Separate spaces for such groups would remove the pairs altogether.
