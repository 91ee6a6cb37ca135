# I2b: A slow master's setpoint was not held

Found by: a developer, while fixing or checking related bugs.

**How it showed.** A master that answers every frame 3 s late, well within the standard's 15 s, got no repeat, and its pool ramped to zero. Release 0.4.0 held it.

**Cause.** The fix of I2 wanted an answer to a frame of the last 2 s, which such a master can never give. And a master that is slow with test frames alone got a
frame to acknowledge every 400 ms, where the reference says 250.

**Fix.** The 2 s grow by twice the quickest answer to a test frame that the connection has seen, to 15 s at most. The spare frame is offered at every tick.

**Tests.** `HoldTest.aMasterThatIsAlwaysSlowHoldsUntilItFallsSilent`, `SetpointTest.aMasterThatIsSlowWithTestFramesHasAFrameToAcknowledgeFourTimesASecond`.

**Cost.** A slow master's target is repeated for that much longer after its death. One that has run out still never comes back.
