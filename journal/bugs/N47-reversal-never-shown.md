# N47: A reversal that no unit had shown counted as instant

Found by: a tester of the verdicts of 0.6.0.

**Showed.** 60 homes that rest for 20 s before they reverse had only discharged. 631 kW were offered in time downward, and 31 came.

**Cause.** `Census` takes a unit's rest as 0 until one has been seen.

**Fix.** A unit that would have to reverse counts as `untested` that way, until one of its kind has been seen to reverse within 6 s.
That holds for 40 s after it has stopped too, which a tester of this fix found missing.

**Not chosen.** Trying reversals with small loads. A pool at rest must stay still (`ExamLoadsTest`), and the band of a small one has no room for a load beyond a house's own.

**Cost.** A sound pool whose batteries work for their owners can be `untested`, and not covered, until targets have taken them both ways. Targets of zero do not settle that. A restart of all nodes forgets it.
With 300 real units under the lab's calm signal it took under 15 s. Under a steady target of a fifth of what was sold, 0.9 of that stayed offered the other way.

**Light loads.** At first a unit that had never given a tenth of its nameplate counted as rested as soon as it stopped. So up to 136 kW were still offered, of which none came. Now any load counts.
That includes the trial loads of a pool at rest. Three of four sound pools of 100 idle units were covered after 20 to 80 s of targets of zero, and now none is within 90 s. The one that has a test took 20 s, and now is covered at 180 s. The time between was not measured.

**Tests.** `OfferedPowerTest.aReversalThatNoUnitHasShownIsNotOfferedInTime`, `norJustAfterTheyHaveStopped`, `howeverLightTheirLoadsWere` and `oneThatTheirLikeHaveShownIs`.

**Targets of zero.** That promise was not put back. One unit of a kind could vouch for it, but its trial must outweigh its house, and fits half the band of zero only from about 1 MW sold. That was not built. `status` now advises targets of both signs.
