# N10d: A follower raised an alarm ahead of a sound coordinator

Found by: a developer, while fixing or checking related bugs.

**Showed.** In 2 of 1,500 seeds a pool on its target got alarms of about its whole power from a follower, every 8 s.

**Cause.** When the coordinator took a proof back, it passed that on at once, and warned only at its next tick. A follower that skims then spoke first.
It still did in 1 of 600 seeds: a proof's time is not in step with the ticks, so the coordinator's last call could come 251 ms ahead, and the follower's 270.

**Fix.** The coordinator warns in the same tick, and a skimming follower's last call for a lapse is 250 ms ahead.

**Tests.** `LateVerdictTest.theCoordinatorSpeaksFirst...`, both.

**Tried and undone.** An earlier call by the coordinator, of 50 or 20 ms. Proofs then came too late in `ShortestDeadlineTest`.

**Cost.** If the coordinator dies just before its call, the follower's warning has 20 ms less to spare.
