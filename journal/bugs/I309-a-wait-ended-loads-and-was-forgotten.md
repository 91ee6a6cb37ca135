# I309: A `Retry-After` ended standing loads, and a restart forgot it

Found by: the sweep of 0.8.0, as two leads.

**Showed.** One 429 of 30 s left a slow cloud's pool short for over a minute.

**Cause.** Every load was refused during a wait, even one that was in place. The wait was kept in memory.

**Fix.** A load that needs no write is taken. The journal keeps the wait.

**Test.** `OneFailureTest.aWaitEndsNoLoadThatNeedsNoWrite` and `aWaitOutlivesARestart`.

**Cost.** A restart no longer ends a wait, which can last a day. One battery's own wait is still forgotten.
A wait that outlasts the last reading still ends the loads. With `every_ms: 20000`, a wait of 15 s now costs nothing, and one of 30 s a release and 1 s of power, where it cost 42 s.
