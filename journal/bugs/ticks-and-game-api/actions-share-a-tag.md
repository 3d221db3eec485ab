# Two action types could share a tag

**Found by.** An independent model tester of the game API.

**How it showed.** The game started, and a quarantine of one action also stopped the other.

**Cause.** An action is not stored, so its type did not claim its tag.

**Fix.** Every registration reserves the tag. An action still has no layout, so its fields can change in a rolling patch.

**Test.** `an_action_cannot_share_its_tag`.

**Cost.** A game with such a duplicate now panics at its start, as the manual says.
