# N220: A plain miss had no alarm of its own

Found by: `UnalarmedMissTest`, after a change of steering drew its seeds anew. No rule of the verdicts changed.

**Showed.** Sixty real units behind late counters, on crowded nodes, reversed from −30 to 87 kW. They got to 83 kW, which is 1.7 bands short. The raw readings showed that 4.9 s after the deadline.
The target had a notice that awaits meters, and was never `met`. But it got no alarm, where one is promised within a second.

**Cause.** The first guess was the units' fitted responses between their readings. It was wrong: the proof had 81 to 87 kW, and the counters 82.3, for a true 82.0. But 10 kW of nameplate were silent.
Readings were held against a target only after silent units had been given the benefit of all their doubt, and that reached the target.

**Rule.** The plain middle of the bounds counts too. It is an alarm if it stays 0.9 bands away, and either all answering units are read, with under 2 bands of nameplate silent, or the counters stay over 1.5 bands away too.
The counters are asked from 1.6 s after the deadline on. At first both halves waited that long, which was 0.4 s too late behind prompt meters.

The rules below were replayed on 800 recorded runs of 40 to 120 real units: sharp and calm targets, failovers behind late counters, and losses. They had 37,600 targets. The last two columns are the share of targets within a band that an alarm names.

| rule | plain misses with no alarm in time | failovers, % | 40 units, sharp, % |
| --- | --- | --- | --- |
| Before | 8 | 24.8 | 11.7 |
| The middle is 1 band away, and the counters 1.5 | 6 | 24.9 | 11.7 |
| All are read, and the middle is 1 band away | 5 | 25.0 | 11.8 |
| The same at 0.6 bands | 2 | 25.7 | 12.8 |
| Either of the two, at 0.9 bands | 2 | 25.1 | 11.9 |
| **That, the readings alone counting only with under 2 bands silent** | **3** | **25.0** | **11.8** |
| Either, however much is silent | 2 | 34.8 | 12.0 |

A new coordinator bounds unheard units by their nameplates, and the middle of that says nothing. So the rule holds only while under 10 bands of nameplate are silent.

The fifth row landed first. Those runs had no tight fleet, where silent units that still deliver put the middle up to 4 bands off. It doubled the false alarms of `real-tight-outage` (2.2 to 4.5%) and `loss-in-a-tight-fleet` (0.9 to 2.2%). With the sixth they are 1.9 and 0.9%.

Those runs had no weak units either. These pass for meters that read low, which widens only the bound that is further from zero, so the middle lay a band past each target. The gate's `weak` went from no false alarms to 41%.
So the readings alone count only where the middle falls short of the target (`FalseAlarmsOfFamiliesTest`). The table was not replayed with that.

**A second cause.** A last target that missed by 1.6 bands was closed as `unproved` when its ramp began, 0.3 s before its readings came. A target whose deadline has passed now stays open through the start of its ramp, until 8 s past that deadline. Seed 1 of `alsoBehindLateCountersInFailoversAndOnCrowdedNodes` showed it.

**Cost.** The table has it by itself. With N184, N201 and N230, false alarms in 260 runs of the gate rose from 1.12 to 1.15%. No command changes.

**Left.** Three remain. Two of them missed by 1.7 and 1.9 bands, after a fifth of the units had stopped behind late counters. Their readings never showed that: the counters reached the target, and the middle came within 0.7 bands.
Promise 3 gives such a miss the pool's alarm once all are read, and they had none. Only an alarm for every target that is not proved would end that, which [N30](N30-misses-with-no-alarm.md#why-none-is-not-reached) counted.

**Around a lost coordinator.** In 240 runs of 100 ideal units with long ticks, and 960 kills and cuts, ten targets were plainly missed. One had its alarm 0.2 s after the deadline, which is before its readings. A thousand real pools were not run.

**Tests.** `UnalarmedMissTest.evenIfASilentUnitCouldHaveMadeUpForIt` and `andBehindPromptMetersItDoesNotWaitForCounters`.

**Found by a second reader.** The mend for weak units (5838511a) drops the alarm that rests on readings alone for every overshoot and every target of zero, which is wider than its reason. Those misses then depend on the estimate and the counters, as they did before this page's rule. The 800 runs were not replayed after it. That is [X307](X307-overshoot-has-no-alarm.md).
