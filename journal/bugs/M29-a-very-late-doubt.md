# M29: A very late doubt was not carried back far enough

Found by: the author of the fix of [M28](M28-truth-outside-the-bounds.md).

**Showed.** A unit worked for half an hour, and then stated that most of that energy was in doubt. `_low` fell by only the last ten minutes' energy.

**Cause.** The owners' statement writes a quarter-hour once it has read the next, and no statement read further than that beyond its day.

**Fix.** A record whose doubt is more than its unit could have moved in it is sealed among the late records, which can be read without the rows. A statement looks for those until a day after its end.
It goes through the rows of just those units beforehand, to find which energy they put in doubt (`LaterDoubts`). The protocol now says that a doubt may come a day late, where it said one record.

A tester of this fix found that a doubt of the next day lowered `_low`, and raised no `_high`. It now does both, in the records that it is about. The same tester found the limit for such a doubt five times too high.

A first pass over all rows of two days needs no such mark. But it would about treble the time of a statement, and a command gives up after 150 s.

**Test.** `BoundsTest.soIsOneThatComesHalfAnHourLate` and `andOneThatComesOnTheNextDay`.

**Cost.** A statement also reads the late records of the next day, and needs its segments. A day with such a doubt decodes that unit's block three times.
Ten minutes stay the reach of a smaller doubt, which is up to about 15 Wh in 2 s of a unit of 10 kW, and of one that 0.6.0 sealed. None reaches back across a split or a move. A sealed page of the series has it only with `resettle=true`.
