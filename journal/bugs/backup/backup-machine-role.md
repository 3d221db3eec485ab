# A certificate of role `machine` could push a backup

**Found by.** An independent model tester of credentials.

**How it showed.** The push succeeded with a warning, and the metric of the backup's age stayed absent.

**Cause.** Only the last request of a push needs the role `manager`, and its failure is a warning.

**Fix.** The command checks its certificate's role before it writes anything. This guards against a mistake and not an attacker: a
machine may read snapshots, and the location has credentials of its own.

**Test.** `a_machine_cannot_administer_the_world_and_is_revoked_by_its_removal`.

**Cost.** None.
