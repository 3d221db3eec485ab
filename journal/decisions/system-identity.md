# Identifying systems across patches

## Problem

A snapshot lists the systems that its cut left by their Rust names. The closures of one function share a name, so a patch that added, removed or reordered
them omitted or repeated a run. A test with four closures of 80 ms showed it.

## Options

| Option | Verdict |
|---|---|
| Require a name in `add_system` | Not built. No existing game would compile. |
| Panic at startup on two closures of one function | Not built. That is the usual way to register systems, and fast ones are never affected. |
| Add the source line or the closure's size to the name | Not built. Patches shift lines, and two exchanged bodies look unchanged. |
| Run all remaining systems at every cut | Not built. Their time has no bound, and the server is silent meanwhile. |
| **Never cut between systems that share a name, for up to a quarter of the failure timeout** | Chosen. The snapshot then has each name as run or not run, which any patch can follow. |

`add_named_system` gives exact names and the short wait of 75 ms. Its quarantine follows the name too; that of an unnamed system follows the index.

The patch check refuses what is still ambiguous: another number of namesakes that a cut had to separate, or renames on both sides of the cut. Before, it guessed by index.
Separated namesakes that keep their number and change their order look like no change, and were once resumed by index, which omitted or repeated a run.
Now only the build that wrote such a snapshot may resume it, and any other is refused. That needs over 500 ms of closures in one zone's tick. The
refusal also hits patches that leave the closures alone, and another `up` and `down` with the previous build gives another cut.

## Cost

A cut that falls between slow namesakes waits for up to 500 ms instead of 75 ms, plus one system.
