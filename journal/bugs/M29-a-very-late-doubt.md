# M29: A very late doubt is not carried back far enough (open)

Found by: the author of the fix of [M28](M28-truth-outside-the-bounds.md).

**Shows.** A unit works for half an hour, and then states that most of that energy is in doubt. `_low` falls by only the last ten minutes' energy.

**Cause.** The owners' statement writes a quarter-hour once it has read the next, and no statement reads further than that beyond its day.

**A fix** needs a first pass over the day and the records after it, to find such doubts.

**Test.** `BoundsTest.soIsOneThatComesHalfAnHourLate` is expected to fail.
