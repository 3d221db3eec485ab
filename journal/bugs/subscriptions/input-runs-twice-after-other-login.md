# An input ran twice after another session of its actor had sent one

**Found by** an independent model tester.

**How it showed.** A client sent `first` and lost its link. A second client of the player sent `second` and left. The first
one resumed and repeated its newest input, which ran again.

**Cause.** The actor had one row for the last input of all its sessions.

**Fix.** When another session's input takes that row, the old value moves to a row whose key is its session's number. The same
step removes the rows of evicted sessions, which cannot resume.

**Considered.** A field in the session's row would have changed a positional format.

**Test.** `an_input_runs_once_although_other_sessions_send_inputs_before_its_repeat`.

**Cost.** One more row read for each input, and at most 8 small rows for an actor. No format version changes.
