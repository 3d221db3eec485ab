# The checker could not upgrade a killed cluster of the previous release

**Found by** a model developer, with `upgrade --seed 4` from `051e3d73`.

**How it showed.** `up` reported that the binary "has other stored types or handlers", and the run ended.

**Cause.** The reference game has gained the types of `trade_status`. A world that stopped without `down` [blocks](../../../docs/patches.md) with such a binary, and the checker did not expect that.

**Fix.** With `--changed-game-types`, it runs `down` and `up` after exactly that error, as the message says. Every later check stays.
The first fix needed no option, and a reviewer noted that it would also have hidden an engine type that changes the hash. Without the option, the error is a violation. The committed archives still show that the engine's own types cause no such error.

**Test.** That run with `--changed-game-types`, which is outside CI.

**Cost.** None in the product.
