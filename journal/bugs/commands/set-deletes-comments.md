# `--set` deleted comments

**Found by** an independent model tester of the guards and limits.

**How it showed.** The comment after a changed value was gone, and so was every comment of a section such as `[Store]`.

**Cause.** A changed value was replaced together with its comment. The new text had the engine's keys in lower case, so other spellings counted as removed.

**Fix.** The new values take the file's spelling before the comparison, and a value keeps what surrounds it.

**Tests.** `an_override_keeps_the_comments_and_spelling_of_every_key`.

**Cost.** None.
