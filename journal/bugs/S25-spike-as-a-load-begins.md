# S25: A wrong reading as a load began reversed the battery

Found by: a tester of the fix of [S15](S15-spike-of-the-site-meter.md).

**Showed.** With a real agent and node. For the second in which a load began, the site meter showed 20 kW of export. On a target of +2 kW the battery charged with 3.3 kW, and was against the target for 2 s.

**Cause.** `OwnControl` took its house from the last reading at rest. Applying the rule of 1.2 s there too left two ways in.
While the battery steps, a reading bounds the house only widely, so a wrong house stayed at the edge of those bounds, and so seemed to last. And when the meter's sign was learned, the house came from one reading again.

**Fix.** The house that steers moves only as far as the bounds of every reading of 1.2 s demand. A new sign starts from the medians of the last rest.

**Test.** `MisleadingSiteTest.norDoesOneInWhichALoadBegins` and the two after it.
