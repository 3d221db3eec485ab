# Recording the layouts of stored types

## Problem

The check of a patch decoded every stored value. But postcard is positional, so most wrong layouts decode: a field that changed from `u32` to
`i32` passed, and 25 then read as -13. So did two swapped fields, or an inserted enum variant.

## Options

| Option | Result |
|---|---|
| Hash the tokens in the derive macro | Not built. It sees neither nested types nor a handwritten `Stored`. |
| A schema trait on every nested type | Not built. Every existing game would stop compiling, and other crates' types lack it. |
| `serde-reflection` | Not built. As far as we know it, each nested enum must be traced by its own Rust type, which the engine cannot name. |
| **Trace `Deserialize` along one path at a time** | Chosen. A game changes nothing. |

A tracer that builds a whole value stops at the first field that validates its input. Ours offers a struct only the field that it is after,
by name, and never finishes a value. Only tuples and maps need samples of earlier elements. Postcard decodes those from one repeated byte;
if none of 33 is accepted, the later elements are unknown, and match anything.

## Decisions

- A shard stores the graph and not a hash of it. So the error names the field, and an enum can gain variants at its end.
- A renamed field is refused. It cannot be told from a field that was replaced by another of the same type.
- A changed layout is refused even if no value is stored. Otherwise the dry run would depend on which messages happen to be in flight.
- Layouts of earlier versions are kept, because their values are upgraded only when they are written.
