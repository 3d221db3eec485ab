# `snapshot history` omitted a component with the name of another

**Found by.** An independent model tester of backups, restores, repairs and patches.

**How it showed.** Of `quest::State` and `guild::State`, the JSON output had one.

**Cause.** Components were keyed by their type's name without its path.

**Fix.** A name that two registered types share keeps its path.

**Test.** `components_of_one_name_are_decoded_under_their_paths`.

**Cost.** None.
