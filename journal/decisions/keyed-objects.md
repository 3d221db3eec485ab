# Keyed objects

## Problem

Unique names, guilds and singletons needed a registry object that the game created at genesis, and a patch could not add one.

## Options

| Option | Verdict |
|---|---|
| Derive the id from a hash of the key | Not built. Ids have 50 free bits, which rollbacks consume in strides, and a key that is destroyed and used again would reuse an id. |
| A table in each zone object | Not built. It would reach the 16 MiB limit, and then fail that object's other handlers. |
| Resolve the key, and forward a plain request | Not built. A request that loses a race with the object's destruction would fail with `not_found`, although it may create the object. |
| **A key row in the object, which stays in its home as part of the directory entry** | Chosen. The key's shard creates the object, so it is the home, and already learns of the destruction. |

The envelope keeps its key until delivery, and is resolved again if the object is gone. A random test of migrations, destructions and rollbacks fails without that.

The first request runs in the step that creates the object, which is removed again if the handler fails. Otherwise any refused request for a new key would leave an empty object.
