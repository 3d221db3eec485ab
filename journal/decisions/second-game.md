# A second game, and a page to play on

## The problem

The API had one user, the reference game, written beside the engine. Nobody knew whether the docs alone were
enough, and nobody could see a world.

## The experiment

A model that had read no engine source wrote "orchard" in a crate outside the repository, from `game-api.md`,
`cli.md`, `protocol.md` and `sdks.md`. In about 100 lines, farmers sign up through a service action, walk, pick
fruit (items) from trees that regrow on a timer, and sell it to a market on another server.

It had one compile error, and then ran on the default 3 servers. A Python client walked through 12 zones and
sold 12 fruit. Twice, right after a sale's provisional result, it sent SIGKILL to a server: first `server-0`, which ran
the market, then `server-1`. The world reached generation 3, the durable sales added up to the farmer's 47 gold, the trees
regrew after each kill, and `snapshot verify` passed.

| What was awkward or wrong | Change |
|---|---|
| `walk` with `"x": 1e99` **succeeded**: the `f32` became infinity, which `set_position` wrapped to 0. The reference game has its own check, which hid this. | `set_position` fails with `limit_exceeded`. |
| `"tree": 16384` gave "invalid type: integer, expected a string", without the field. | The error names it. Only a failed parse is repeated with path tracking. |
| An unknown field was ignored, except by a unit struct: "invalid type: map, expected unit struct". | It is always ignored. |
| Nothing checked `add_component`. An unregistered component could overwrite another with its tag. (Found by reading the source afterwards.) | `set` asserts it in debug builds. Release builds skip the lookup, because `set` is on the critical path. |
| The guide had no signatures. `Position`, `zone.get_shard` and `zone.get_map` had to be guessed, and `list_items` is an iterator (the compile error). | The guide names them, and points to `cargo doc`. |
| No example placed an object or gave an item with a reply; the map's size and shard order were not stated. | A doctest taken from orchard, and the layout rule. |
| The SDK page did not name the fields of an outcome, or say where `gateways` comes from. | A table for all four languages. |
| The limit of one zone was half a sentence, with no remedy. | The section "Crowded zones". |

Not changed: `snapshot export` shows a game's components as base64, although their types are registered.

## The page

| Question | Options | Choice |
|---|---|---|
| How the page gets the SDK | Compile it in `build.rs` (needs Node.js); rewrite the SDK as JavaScript with JSDoc (`include_str!` of a path outside the crate breaks `cargo package`); commit the compiler's output | The output, inside the crate. `scripts/test-browser` fails if it is outdated. |
| Who issues tokens | The managers' HTTP listener, behind the demo marker; the `demo` process | The `demo` process. The engine then has no login code for a stale marker to enable. |
| Who may ask | Checks of `Host` and `Origin`; a random path prefix | The prefix: one `nest` call, and it also excludes the machine's other users. |

The demo's world had to change. With 200 bots on 64 zones, the expected number in sight is 0.9; with 300 on 16 it
is 5.3. Forced migrations teleport players, so they now take other objects only. Bots accepted only offers that
their own worker had made, and now also accept those that an `update` announces. The demo's nodes and bots
use 0.8 cores in a dev build (one 4 s sample).

At the default interval an action is provisional for about 100 ms, so a test of "lost" would be a race. The
browser test sets the interval to an hour and takes snapshots itself.

Screenshots found what the test had not: a refused payment had a green "saved" label (true, since failures are
durable too, but misleading), and the minimap covered the title in a narrow window.

## A game with a crowd

"Festival" is about 90 lines in another crate outside the repository. Guests dance on a tick handler, tip their nearest
neighbor through `find_nearby`, and earn a wage from a system while they are in the square. Unlike orchard it was written by the
model that had just built zone splitting and written its docs, so it tests that the documented calls suffice, and not how the
docs read to a newcomer. The game compiled at the first attempt, and its Rust load client at the second. It survived a killed
server in the middle of a split, twice: see [zone-splitting.md](zone-splitting.md#on-a-running-cluster).

| What was awkward or wrong | Change |
|---|---|
| The reference binary sets an allocator, and nothing told a studio to. | The guide has the line. The library does not set it, since a program can have only one. |
| An operator had no way to learn a hot zone's number without a browser. | `status` names each server's busiest shard. |
| The SDK page did not say that `Event::Update` holds bytes (the compile error). | It does. |
| Issuing a token from Rust was not in the guide, and `Principal` was exported only from `testing`. | The guide names the call; `worldcut::token::Principal`. |
| A crowd's frames took most of a tick. | They are [about twice as fast](views.md#finding-the-nearest). |
