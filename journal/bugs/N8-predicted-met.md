# N8: `met` was said on a prediction

Found by: the outside review of 0.4.0.

**Showed.** All units stop following behind a lag of 3.5 to 10 s that is truly enrolled. Targets were called `met` up to 25 bands short, and none was taken back.

**Cause.** At the last call a unit's learned response stood in for readings that were still to come.

**Fix and cost.** Those of [N7](N7-frozen-coarse-meter.md). No rule can do better in 4 s: until the readings come, a pool that follows and one that has stopped have sent the same bytes.
So both get a notice by the deadline, and the verdict is finished when the readings are in.

**Test.** `PredictedMetTest`, 8 of 8 failed.
