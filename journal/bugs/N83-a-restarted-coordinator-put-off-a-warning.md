# N83: A restarted coordinator put off a warning

Found by: the market's world, seed 52513.

**Showed.** A standing shortfall went untold for 5 s.

**Cause.** A new process has 2 s to find a coordinator. This one was elected itself after 0.2 s, and assured the pool for the rest of that time, which put off the other nodes' timers.

**Fix.** A successor has no such grace.

**Test.** `AMarkIsNoVerdictTest.aCoordinatorThatIsElectedAgainJustAfterItsRestartPutsOffNoWarning`.
