# N9c: Meters that began to read 5% high gave a false `met`

Found by: a developer who tried to break fixes that others had made.

**Showed.** In a test that tried to break [N9b](N9b-low-meters-on-moving-units.md). The planner took back an excess that was not there, and called a pool `met` that stood 3 to 4% short: 83 times in 10 runs of 10, nearly always with no warning.

**Cause.** What a meter shows beyond its setpoint was taken off by the unit's learned gain alone, which follows a change too slowly.

**Fix.** It is taken off by the greatest of that gain, the share of a settled setpoint that the unit has lately metered, and its kind's share.

**Tried.** The kind's share only for units that have not settled lately left 3 runs in 10, each just outside the band.

**Once more,** after a change of steering, a pool that stood 3.1% short was called `met`. Weak units pull their kind's mean share down, so their readings were most likely cut too little. Half as much again is now taken off, of what that mean has beyond 1.02.

**Test.** `MetersBeginToReadHighTest`.

**Cost.** In ten sound runs each, an ideal fleet got 217 `met` where it got 218, and a real fleet of 200 units 146 where it got 152. A sound unit counts for less while others of its kind meter high.
