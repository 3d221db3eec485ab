# `object restore` mints gold that another object holds, and omitted item data (partly fixed)

**Found by.** An independent model tester.

**How it showed.** In review: a plan mints lost currency even if another object has received it. It omitted escrow, timers and item data. An edited repair, or another ticket, applies again.

**Fix: item data.** A plan now destroys and recreates each item whose data has changed, which became possible once [a recreation waits](recreation-precedes-destruction.md). An item in escrow gets a note, since a recreation would end its trade.

**Test.** `an_item_with_changed_data_is_reset_unless_it_is_in_escrow`.

**Fix: currency.** The plan treats currency as it treats items: it mints only what no longer exists. The object's transfer records since the snapshot give the net amount that it has destroyed, and that each other object has received.
A move from every receiver had been rejected, because it would take an honest seller's gold. A purchase does differ from a theft in the records, though: the seller has sent something back. So the plan moves currency back only from
a receiver that has sent no item or other currency, and only as much as that still has. Its `notes` have the rest. A gap in the log could hide a repayment, so the plan then uses no record.

**Tests.** `a_restored_object_takes_its_gold_back_from_the_receiver`, `only_destroyed_currency_is_minted_and_only_unrequited_payments_are_taken_back`.

**Cost.** One search of the log. Currency that was traded, spent, excluded from the log or lost in a revoked branch now needs a repair that the operator writes. A payment for a service looks like a theft, so each move has a note.

**Open: escrow and timers.** Each is one half of an exchange whose other half, in another object or a pending call, has moved on. Restoring one half would pay a finished trade again, and the engine does not know which rows form the other.

**Open: repeats.** A second compensation and a mistaken repeat of the first are the same plan, except for the ticket. Refusing one would refuse the other.
