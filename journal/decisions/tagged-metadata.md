# Metadata is stored with its names

## Problem

Postcard is positional, so each new field of the catalog needed a new format and a copy of the old types. Fixes avoided that: five fields were
stored as operations under request keys that no tool has, and engine code recognized errors by the start of their text.

## Options

| Option | Verdict |
|---|---|
| Append fields to postcard structs | Works only for the outermost struct, not for `Placement` or `Machine`. Not built. |
| Protocol Buffers | Needs a second definition of every type. Not built. |
| MessagePack with names, and LZ4 | Built. Both were dependencies already, and serde's `default` and `alias` describe changes. |

Measured in the dev profile on a busy host, best of 15. Each cell has postcard, then the tagged encoding. The statuses had default values.

| Value | Bytes | Encode | Decode |
|---|---|---|---|
| A server's status | 101, 628 | 0.5 µs, 7.6 µs | 1.3 µs, 7.0 µs |
| A store's status | 26, 341 | 0.2 µs, 3.1 µs | 0.6 µs, 2.5 µs |
| A completion's Raft entry | 17, 152 | 0.2 µs, 2.1 µs | 0.3 µs, 1.2 µs |
| A placement of 250 machines | 19 kB, 23 kB | 0.07 ms, 1.0 ms | 0.3 ms, 1.2 ms |
| A placement of 1,000 machines | 68 kB, 81 kB | 0.2 ms, 5.1 ms | 1.3 ms, 7.3 ms |
| The loads of 1,000 servers | | 0.2 ms, 3.6 ms | 1.0 ms, 3.5 ms |

Statuses therefore stay positional, as does the cluster's status inside a tagged reply: they would cost the leader over five times the decoding
and six times the bytes, and are never stored. A new placement costs a leader of 1,000 machines about 11 ms more in this profile, which a rollback
waits for. If that matters, a Raft entry should hold the difference between two placements.

No cluster version is committed, because an upgrade of the engine stops every node.

## Migration

The old types are frozen with the names of the first tagged format. A migration decodes postcard into them, encodes them with names, and decodes
the current type. So a new field needs no change there. Hand-written conversions would have needed one for each.
