# A browser test pressed beside a button that was scrolled out of sight

**Found by** CI: "a bid below the highest three can be withdrawn" timed out in Firefox.

**How it showed.** The button for the lowest bid stayed after its press. Repeated in one session on a busy host, the test failed 6 of 20 times.

**Cause.** The test. Bids that arrive in one tick get their buttons from the highest down, and the row shows two. All 6 failures had the order 4, 3, 2, 1, and none of the 14 passes.
Puppeteer calls a scrolled-out element visible, so `pressElement` pressed the map beside the row.

**Fix.** `pressElement` scrolls to the element, and fails at once if another one is at the point. The test bids in descending order, so it always needs that scroll.

**The same kind elsewhere.** These were found by reading, and only the first was reproduced.

| Race | Fix |
|---|---|
| The dashboard reused its rows by index, so each new retained snapshot cleared a selection. The test passed unless one came in its two seconds. | The page keeps each row with the text of its first column. The test creates a snapshot. |
| `openBuyer` could select its target in a view from before both moves. A later view could lack it, which disables the buttons. | It waits until both characters are drawn at a new position. |
| A chat line that reached the pressing page last moved the button for a bid. | The test waits for both pages. |
| A tap's click can follow its acknowledgment, so the test could change the amount first. | `runAction` waits for the action's row. |
| A stall inside a tap makes it a long press. | Both touch events are sent together. |
| Firefox's driver counts clicks with a timer of 640 ms, which a pause of 700 ms barely exceeds, and which a stall inside a double click exceeds. | The mouse moves before each click, which resets the count. In Firefox, the double click is two dispatched events. |

**Measured.** All four variants then passed 10 times each, running together at load averages of 25 to 165. Two of those rounds were confined to 8 cores.

**Cost.** None. Offers still expire after 30 s, so a test that stalls for that long with an open offer fails.
