# S25: A wrong reading as a load begins still reverses the battery (open)

Found by: a tester of the fix of [S15](S15-spike-of-the-site-meter.md).

**Showed.** With a real agent and node. For the second in which a load began, the site meter showed 20 kW of export. On a target of +2 kW the battery charged with 3.3 kW, and was against the target for 2 s.

**Cause.** `OwnControl` took its house from the last reading at rest, without the rule that all readings of 1.2 s agree.

**Tried.** That rule now holds at rest too. The tester's case then still charged with 1.7 kW for 0.9 s, which is not traced.

**Test.** `MisleadingSiteTest.norDoesOneInWhichALoadBegins` shows the mended part. None shows the rest: the modelled site passes, wherever in that second the load begins.
