# N10d: A follower raised an alarm ahead of a sound coordinator

**Showed.** In 2 of 1,500 seeds a pool on its target got alarms of about its whole power from a follower, every 8 s.

**Cause.** When the coordinator took a proof back, it passed that on at once, and warned only at its next tick. A follower that skims then spoke first.

**Fix.** The coordinator warns in the same tick.

**Test.** `LateVerdictTest.theCoordinatorSpeaksFirstWhenItTakesAProofBack`.

**Cost.** None.
