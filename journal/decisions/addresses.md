# Keeping addresses current

## Problem

Only the command that changed the topology wrote `topology.json`. Once a replacement's manager led, commands and restarted nodes on other hosts
could not find it. And the catalog's addresses replaced the file's at every start, so a cluster could not move to new ones.

## Decisions

| Case | Chosen | Not built |
|---|---|---|
| A running machine | Its store sees a different topology in a placement, asks the leader, and writes the answer if the file has not changed meanwhile. | Writing the placement's own topology, which can undo a command's newer write. Polling by supervisors, which `--no-restart` lacks. |
| A machine that was down | The leader sends its placement to one silent node in each heartbeat period. | |
| A directory without nodes | A manager that names an unknown leader is asked for the topology. | |
| New addresses for all | `machine readdress` marks the file. Managers then prefer its hosts, and commit them before they lead. | Always preferring the file: two managers with different files would undo each other's change. |

On six machines, all four with a manager were replaced in turn. `status`, `backup push` and a restarted gateway then worked on a machine that had
run none of those commands.
