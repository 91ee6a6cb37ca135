# N2c: "The schedule is not followed" had the key of a verdict

Found by: a developer, while fixing or checking related bugs.

**Showed.** By reading. If the epoch's target had been `short`, the notice that a full record stops the schedule was dropped as its copy.

**Fix.** It has `repeat` 1, which no `short` verdict has.

**Test.** `FullRecordTest.aScheduleThatIsNotFollowedIsToldThoughTheTargetWasShortToo`.

**Cost.** None.
