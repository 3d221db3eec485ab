# `object restore` mints gold that another object holds, and omitted item data (partly fixed)

**Found by.** An independent model tester.

**How it showed.** In review: a plan mints lost currency even if another object has received it. It omitted escrow, timers and item data. An edited repair, or another ticket, applies again.

**Fix: item data.** A plan now destroys and recreates each item whose data has changed, which became possible once [a recreation waits](recreation-precedes-destruction.md). An item in escrow gets a note, since a recreation would end its trade.

**Test.** `an_item_with_changed_data_is_reset_unless_it_is_in_escrow`.

**Cost.** Between the two repairs the item does not exist, for about one snapshot and one scan. A repeat of an interrupted plan finishes it.

**Open: currency.** Replacing the mint by a move from each receiver in the transfer log was worked through, and rejected. A theft and a purchase have the same records, so the move would also take an honest seller's gold.
A receiver that has spent the gold cannot pay, and currency has no identity by which to follow it. Only an operator knows which case applies, and the ledger shows each mint as `repair`.
`known_issue_a_restored_object_takes_its_gold_back_from_the_receiver` is expected to fail.

**Open: escrow and timers.** Each is one half of an exchange whose other half, in another object or a pending call, has moved on. Restoring one half would pay a finished trade again, and the engine does not know which rows form the other.

**Open: repeats.** A second compensation and a mistaken repeat of the first are the same plan, except for the ticket. Refusing one would refuse the other.
