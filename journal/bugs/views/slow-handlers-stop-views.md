# Slow handlers stopped views

**Found by** an independent model tester of the game API.

**How it showed.** With a system of 99 ms, a client had no frame for 1.2 s, and behind actions of 193 ms for 1.0 s.

**Cause.** A zone refreshed its views in every second tick, and never in one that it made up for or skipped. A server whose
own ticks were an even number of ticks apart could miss all of them.

**Fix.** A missed tick refreshes the views if none has for two ticks of the server. Periodic work is also due if its tick was skipped: views, mirrors
of cells, the check of connections and the search for misplaced objects. The two gaps are now 0.2 s and 0.4 s.

**Test.** `a_server_that_starts_only_every_second_tick_refreshes_views`.

**Cost.** An overloaded server refreshes views in up to each of its ticks.
