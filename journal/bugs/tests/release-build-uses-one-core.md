# A release build takes far longer than the README said

**Found by** an independent model tester: 15 minutes on 32 cores, nearly all on one, for "five minutes or more".

**Cause.** `lto = "fat"` with one code generation unit optimizes the whole program on one thread.

**Decision.** The profile stays. On `local-250` it [saves 6% of the CPU time](../../decisions/speed.md), 19.1 cores for 20.4, and took 338 s to build for 121.
At the customer's size that is about 20 cores for as long as the world runs, on hosts whose spare CPU time decides the latency.
A studio's game is in its own workspace, so this profile costs it nothing, and the manual leaves it the choice. The README now gives the range, and names the `quick` profile.

**Test.** None: the build's time is no behavior of the product.
