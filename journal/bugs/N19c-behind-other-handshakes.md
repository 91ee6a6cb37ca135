# N19c: A request on a new connection waited behind other clients' handshakes

Found by: the audit, seeds 8501, 8505, 8510 and 8512.

**Showed.** In check `1f`: five answers took 3.5 to 4.3 s. Each request went to a node that had been up for under 3 s, on busy cores, as every client connected again. In one run, handshakes with that node were timing out after 2 s.

**Cause.** Under TLS 1.3 a client's handshake is over before the server has checked its certificate, and it sends its request at once. The HTTP port did that check on one thread, in turn, behind the first step of every later newcomer.
So the client had a connection, and its request could not be read. The audit kept no trace of that wait. It is inferred from the times, and reproduced below.

**Fix.** Handshakes that have begun go first, as on the other ports (`Handshakes`). A client now waits before it is connected, where it can turn to another node and still gives a true `age_ms`.

| 100 clients within a second of a node's start, on one shared core; three runs | longest connect | answer, median | answer, longest |
| --- | --- | --- | --- |
| before | 1.5 to 2.2 s | 1.6 to 2.2 s | 2.3 to 3.2 s |
| after | 3.6 to 4.2 s | 0.1 s | 0.3 to 0.4 s |

**Test.** `HandshakesTest.inTurnAClientThatHasSent...`.

**Not taken.** The newest first, as for units. A flood of strangers would bury the operator's handshake, and the lobby already bounds this queue.

**Limit.** In two of those runs the audit itself stalled, for 4.7 and 1.7 s. A node that gets no CPU still answers late.

**Cost.** In such a crowd a client takes about twice as long to connect, as the table shows.
