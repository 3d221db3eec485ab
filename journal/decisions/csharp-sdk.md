# The C# SDK's JSON library and threads

## JSON

The only parser in .NET Standard presents JSON as XML, and throws on U+FFFF, which XML forbids. Unity has no package for System.Text.Json, but has one
for Json.NET 13. Debian's Json.NET is version 6; the .NET SDK includes version 13, so `sdk/check` uses that. Json.NET by default rewrites strings that look like
dates and reads JavaScript literals, so `Json.cs` turns the first off and rejects the second.

## Threads

The SDK awaited each read and write on the caller's synchronization context. `ConfigureAwait(false)` everywhere would break again with the first
forgotten one, so the whole connection starts with `Task.Run`, and only callbacks are posted, in batches.

5,000 pipelined `loot` actions on Mono, with a context that runs every 16 ms, on a loaded machine:

| SDK | Three alternating runs |
|---|---|
| 0d98a56 | 665, 576 and 596 durable after 10 s |
| On the thread pool | All durable after 1.9, 2.8 and 2.1 s |

A wrong guess: the first test only slowed the frames to 200 ms, and the old SDK passed it on .NET 10, presumably because socket calls there complete
synchronously. The test now stops the frames, and the old SDK fails it.
