# P51: A sound group failed its test by a figure that the records ruled out

Found by: `PrequalificationTest.aSoundFleetPassesTheGermanTest`, once other fixes had changed its run's course. 0.6.0 has the same code.

**Showed.** "487 s into it the power is 24.7% off its mean", while true power was within 4%.

**Cause.** The largest unit went unheard for 2 s, and others took over its load. Its quick meter showed the fall before their late ones showed the rise, so the live figure was -33 kW for -43, and marked `partial`.
The records' bounds, -49 to -38 kW, were too wide to stand in. `Trace` then judged the live figure, though it lay outside them.

**Fix.** Such a second is unknown, if the settled figure is also within 5% of the test's power from the target, and both bounds within 15%. A first version lacked the last, and a reviewer showed that it could hide a deep dip. The bounds of this run were 14.2% off. Not chosen: making every unsettled `partial` second unknown, which would hide the real dip of a unit that trips.

**Cost.** A dip of under 15% that the records smooth away, in just such seconds, counts only as unknown seconds do: out of the band, and toward the 10 s in a row.

**Tests.** That one, and `VerdictTest.aPartialFigureIsUnknownOnlyIfTheRecordsRuleItOutAndShowNoMiss`.

**Later.** A second reader showed that a real dip could pass this way: a target of 1,000, a true 870, a live 860, a settled 970, and bounds of 865 to 1,100.
The live figure must now lie 5% of the test's power outside the bounds. Only then is it shown to be no witness, and the second is as unknown as one in a failover.
Not chosen: judging by the nearest bound, which fails the sound group above.
