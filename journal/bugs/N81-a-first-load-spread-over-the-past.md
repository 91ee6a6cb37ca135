# N81: A unit's first load made an earlier target `short`

Found by: the market's world, seed 51439.

**Showed.** Power had held a target of 1 kW. The proof then put 7 kW more into that time, and a false `short` followed. It could as well have been a false `met`.

**Cause.** An undated meter that has only shown 0 is assumed to show means of 3 s. Its first reading under load was an instant one, and the surprise was spread over those 3 s.

**Fix.** After an unexpected reading of such a meter, the time since its last is only bounded.

**Test.** `NoShortIsFalseTest.theFirstLoadOfAnUndatedMeterSaysNothingOfEarlierTargets`.
