# A game's own `ClientDisconnected` timer held back the real ones

**Found by** an independent model tester.

**How it showed.** After `start_timer(600, ClientDisconnected)`, the object heard of no connect or disconnect for 30 s.

**Cause.** A report was ordered after every timer with one of the two types.

**Fix.** It is ordered only after those that are due in consecutive ticks from the next one on, as the engine's are.

**Tests.** `a_later_timer_of_the_game_with_the_same_type_delays_no_report`.

**Cost.** None.
