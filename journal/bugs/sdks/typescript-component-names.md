# The TypeScript SDK dropped a component named `constructor`

**Found by** a model that read the SDKs for [merged components](../views/view-merges-components.md).

**How it showed.** A view lacked the components `constructor`, `toString` and `__proto__`. Their rows became properties of JavaScript's built-in objects.

**Cause.** The rows were grouped in a plain object, which inherits values for those names.

**Fix.** They are grouped in a `Map`. No other code of the SDK or the demo's page assigns to a property whose name comes from the game.

**Test.** `test_a_component_may_have_the_name_of_a_builtin_property`.

**Cost.** None.
