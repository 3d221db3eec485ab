# A bot of the demo sometimes never accepted an offer

**Found by** CI: the browser test "a payment, a theft and a trade" failed once on a busy host, with 100 gold too few.

**How it showed.** The missing 100 were the trade's price. A script that made about 2,370 offers to bots during a demo's first 25 s
left 2 and 3 of them open in two runs, all from the first 1.2 s. No gold was lost: such an offer expires, and its item returns.

**Cause.** A bot learned of a person's offer only from the event `OfferReceived`. An event is dropped if the player has no
connection, or is moving to another gateway. Most bots move just after they log in, which is when that test trades.
The failed run left no record of the event, so its cause is inferred from the script.

**Fix.** The page repeats the event each second while the offer is open, with the new action `trade_remind`. Storing offers
on their recipients would have added work to every trade of the benchmark.

**Test.** The browser test "a bot that had no connection when it got an offer accepts it later".

**Cost.** One action a second for each open offer of a person.
