# An older connection displaced a move, and a second move displaced a login

**Found by** a model review of [the order of moves](../tests/replaced-client-test-race.md), which had narrowed the promise that a delayed `hello` displaces no newer connection.

**How it showed.** A login's `hello` was delayed while another session moved. After one move the login displaced that newer connection, even if its client had long given up.
After two moves it got `replaced`, although the other session had logged in first.

**Cause.** A move had the order of the previous connection in both directions, and the previous connection of a second move is the first move.

**Fix.** The `resume` of a move carries the order that it continues, so every later move has the same. A login that is later than that, but older than the move, gets `overloaded`.
It displaces nothing, and a client that still runs reconnects and wins.

**Tests.** `every_move_in_a_row_has_the_order_of_the_connection_that_the_first_continues`, `a_move_to_another_gateway_displaces_no_later_login`.

**Cost.** One reconnect for a login that races with a move.
