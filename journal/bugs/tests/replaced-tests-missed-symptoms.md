# Three replaced tests no longer covered their symptoms

**Found by** independent model reviewers of changed tests.

**Cause.** Each replacement tested the mechanism of its fix, and not what the user had seen.

| Test | Now also requires | A deliberate defect that only the new version catches |
|---|---|---|
| The two tests of a majority's transport mode | No rollback follows the cold start, and no node changes back | A server exits 2.5 s after it changes its mode (tried on the test of an edited mode) |
| `a_client_that_answers_no_websocket_ping_stays_connected_only_while_it_sends_pings`, beside the test of a large view | A gateway keeps a slow reader, and closes a silent one | Only a WebSocket pong counts as a sign of the client |
| `a_restore_does_not_run_again_after_the_loss_of_its_record` | The refusal begins no history, outlasts a cold start, and spares a later snapshot | A cold start ends the refusal |

The last one still requires a refusal, where the known issue's test required a remembered restore. The only record of that restore is the damaged file.

**Cost.** The gateway's test waits for its timeout of 60 s.
