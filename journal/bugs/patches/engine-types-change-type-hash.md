# New engine messages changed the stored type hash

**Found by** the tests of the committed archives, before any release had the change.

**How it showed.** A world of `051e3d73` that had stopped without `down` blocked under the new engine: its servers had "other stored types or handlers".

**Cause.** The type hash covers every registered type, the engine's too, and the catalog has stored it since that release. Three fixes added four engine messages.

**Fix.** The hash omits the engine's types that were added since. The protocol version already keeps two engines apart.

**Tests.** `every_committed_archive_resumes_with_its_exact_contents` and five others in `worldcut-core/tests/fixture`, which also fail if a later type is not listed.

**Cost.** None.
