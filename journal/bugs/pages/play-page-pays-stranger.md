# The play page paid a stranger, paid twice, and guessed how an offer had ended

**Found by** an independent model tester, by hand in two tabs.

**How it showed.** *Pay* went to a stranger if the selected player had left during a walk, or after a reload. A double click paid twice.
When an offer expired, the next one's button moved under the pointer. An expired offer could show as accepted, and an undone one as `unknown`.

**Cause.** Without a visible selection, the target was the nearest character. Only the offers' buttons had a guard against double clicks,
and their list closed its gaps. The page inferred an offer's end from where its item was, which is wrong once the item has moved again.

**Fix.**

- Only the player's selection is a target, and it survives a reload. The nearest *monster* still is one, since an attack moves no asset.
- `bindPress` ignores the second press of a double click or tap, and a held Enter key. Every button but *Attack* uses it.
- `updateButtons` gives each offer and own bid a slot of fixed size. An ended one's slot stays empty for 3 s.
- The game reports an offer's end through the new action `trade_status`. The page shows nothing else, and asks again after each restore.

An event for the end was rejected, because events can be lost and have no outcome. A bounded list of ends was rejected too: once it is full,
an undone offer cannot be told from a forgotten one.

Smaller faults of the same page went with it. A refused offer made *Trade* loot; arrow keys edited the amount; bids below the top three had no button;
each gap in the chat added a notice; the panel covered the character on a phone; and the notice of silent gateways showed for 1 s in 31.

**Test.** In `play.test.mjs`, from "no stranger replaces the selected character" to "a bid below the highest three can be withdrawn", and
"the instructions stay in a narrow window". All failed on the previous release. `the_status_of_an_offer_does_not_depend_on_where_its_item_is` tests the action.
The two notices have no test.

**Cost.** The player must click a character before the first payment. Presses less than 500 ms apart count once. A character that has used `enter`
stores one row for each of its ended offers; the benchmark's bots store none. The reference game has three more stored types.
