# M7b: The stated time in band is off the truth

Found by: the audit.

**Showed.** On real hardware the audit's `in-band` found `in_band_s` off by -3.3 to +4.7% of `requested_s`, where it allows 2%. In virtual time a pool of 60 units had 185 s stated and 170.6 s true, of 208.

**Cause.** The statement judged each second's mean power, by a corridor that spanned that whole second. The -3.3% was the audit's: after a silence its corridor kept a target that had long run out.

**Fix.** Time in band and shortfall are judged each tenth of a second, on the curve that the energy comes from. Sixteen pools of 120 units from eight audits, stated again, are within 1.6%. That pool of 60 has 172 s.
Shortfall had been up to half too low, also since it left out the part of a second before the first target after a silence. Four pools are now within 0.5% of their requested energy.

**Test.** `TimeInBandTest`.

**Open.** Within a record power is modelled, and on real hardware the curve is off by 1 to 2% of what was sold. That is half the band, and a small pool stays near the band's edge for long. `StatedTimeInBandTest` is expected to fail.

| error in % of `requested_s`, six seeds | 30 units | 60 units | 200 units |
| --- | --- | --- | --- |
| as it is | -6.9 to -0.3 | -2.3 to +0.7 | -1.2 to +0.4 |
| tried: 18 parts to a step, not 6 | -4.5 to +0.3 | -1.8 to +1.2 | -0.9 to +0.5 |
| tried: also shapes that overshoot, and each change moved in time to fit its counters | -4.1 to +0.3 | -1.7 to +2.6 | -0.7 to +0.4 |
| tried: the curve smoothed over 1.6 s | -1.7 to +1.2 | -1.6 to +3.6 | -1.2 to +0.3 |

None is within 2% throughout, and the finer models take several times the work for each row. Smoothing only trades one bias for the other. Meters are themselves up to 1% off.

**What finer records would give.** Nine pools of 30 units were judged by their units' energy counters alone, at true times, with even power between two readings:

| counters read every | 0.1 s | 0.5 s | 1 s | 2 s | as stated |
| --- | --- | --- | --- | --- | --- |
| error in % of `requested_s` | -0.9 to +1.6 | -0.2 to +1.8 | -0.6 to +2.0 | -2.3 to +3.8 | -6.3 to +1.3 |

So the meters' own errors take most of the 2%, and the rest needs a counter reading of each unit at least each second, and its true time. The record has neither, so no statement made from it can be sure of 2%.
Storing them would take a new kind of row and a wall clock on site, and was not built.

**Cost.** A pool's statement takes 14 MB more memory. Issued days get a correction.

**Where it goes wrong.** The band of a small target is 0.3% of what was sold, which is less than the units' meters err. Ticks with a corridor narrower than 2% of what was sold are 22% of the time, and 55% of those misjudged.
Without them the worst of nine seeds is still 4.3% off. Smoothing over 0.3 to 1.5 s, with or without a shift of 0.1 s, leaves the worst at 4.2% or more.

**`shortfall_kwh` is right.** The 4.4% that the audit found was [its own error](M16-the-audits-own-figures.md), and one pool's 0.7% was [M1e](M1e-wide-fence-prompt-commands.md). The test that was expected to fail had counted overshoot as a lack too.
With the statement's own definition, `StatedTimeInBandTest.theEnergyThatLackedToTheCorridorIsTrue` has nine pools within 0.15% of the requested energy.

**PJM's scores** rest on one second in ten of the same curve, so one modelled sample in a spike can move them by 0.1 (audit 8303, and 0.05 in 8509).

**Since then.** What this page leaves open is closed by [bounds](../decisions/bounds.md).
