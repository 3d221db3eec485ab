# A request that met its supervisor's exit waited for 130 s

**Found by** a browser test on a busy host, once.

**How it showed.** After SIGINT, `demo` logged that its supervisor had not answered `StopAll` in 130 s, and then killed itself.

**Cause.** `down` asks the nodes to exit, and the supervisor ends with the last of them. A request that was queued at that moment was dropped with
its descriptor, but the thread that reads the connection had another. A background supervisor's process then exits, which closes both.
A foreground one's process is the client itself, so nothing did.

**Fix.** A request that is dropped without a reply shuts its socket down.

**Test.** `a_request_that_is_queued_when_the_supervisor_exits_closes_its_connection`.

**Cost.** None.
