# I80: A setpoint that had lain in a paused node's socket was followed, and `met`

Found by: a tester of the connectors.

**Showed.** On three real nodes. A follower was paused for 9 s with an IEC 104 setpoint in its socket, and the master sent a test frame each second. Power reached the setpoint 10 s after it was sent, with no alarm.

**Cause.** It was dated by the kernel, which knows only a connection's last bytes. [N20](N20-slow-links-age-suspend.md) had mended that for HTTP alone.

**Fix.** A socket is read between any two of its ticks. If the tick before last is over 200 ms ago, a setpoint counts from then.

**Cost.** One that comes at the end of a pause is taken to be as old as the pause, and may be refused. Without a pause, one can be up to 200 ms older than it seems, which the margin of a verdict covers.

**Test.** `SetpointTest.oneThatMayHaveLainThroughAPause...`.
