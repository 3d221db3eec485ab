# A continuation ran before its refund had arrived

**Found by** an independent model tester of the clients and the game API.

**How it showed.** A broker left the attached gold alone and called a warehouse, which failed. The buyer's continuation
found its pocket empty, and the gold arrived afterwards.

**Cause.** A handler that ended with a call returned what was left attached as a credit of its own. Nothing orders that
credit before the reply.

**Fix.** The assets wait in an escrow pocket that the call's row names, and return with the reply. A continuation of the
callee does not see them, so it can neither take them nor be kept from destroying its object.

**Test.** `assets_that_a_callee_leaves_attached_return_before_the_continuation`.

**Cost.** A new variant in the call's row, in block format 3. Such a refund arrives later.
