# S8c: Nudges broke a maker's gap between setpoints (partly open)

Found by: a tester of the fix of S8.

**Showed.** With `--command-gap-ms` of 20 s and a quiet register, the agent wrote 23 to 366 new setpoints within the gap. An inverter that refused them was on target for a third of the time.

**Cause.** Only `Agent` knew of the gap, and [the nudges](S8-frozen-register.md) are made below it.

**Fix.** An inverter with a gap is never nudged, and a setpoint that is repeated is written as it was. A value that stands still under load is taken for frozen as before, and the release that follows shows whether it is.

**Test.** `StillRegisterTest.oneWhoseMakerDemandsAGapIsNeverNudged`.

| rejected | why |
| --- | --- |
| A nudge whenever the gap allows | It begins a new gap, so the unit could hardly ever take a setpoint of the pool. |
| Leaving a steady load on, unproved | A freeze would be paid for up to five minutes. |

**Open.** Such a unit loses a steady load after about 12 s if its register has no noise (`andKeepsASteadyLoad`, expected to fail). It shows the same as a frozen one, and the operator is told.
One that froze at rest is never called frozen, and proves no target while it has a load ([S8b](S8b-frozen-baseline.md)).

**Cost.** That remainder.

**Since 0.5.0.** What this page leaves open is [mended, stated as doubt or a stated limit](../decisions/second-source.md).
