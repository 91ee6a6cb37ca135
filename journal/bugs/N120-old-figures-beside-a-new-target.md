# N120: Old figures stood beside a new target, with no mark

**Showed.** A pool went from 10 MW to -305 kW. After 5 s its card showed +1.42 MW as `good`, and that second settled to -269 kW. For 8 s "Short 6.83 MW" stood beside the new target.

**Cause.** [Live delivery](N48-live-delivery-after-a-fall.md) was marked only if the pool had not had that power in the last 8 s. An alarm's cause stands for 6 s, and its amount stood with it.

**Rule.** Delivery is also marked while the units are believed to have moved on from their readings by more than the band. The figure stays what was read. A prequalification test is not marked so, since it is there to judge lateness.
An alarm's amount and detail are of the coordinator's newest look, and the amount is 0 once that finds nothing missing.

**Cost.** Seconds that are not `good`, and so *not topical* on IEC 104. In the lab, with 400 units of real hardware and three seeds, "off" being beyond any true power of the last 2 s:

| signal | marked, before and after | unmarked and over a band off | worst unmarked, in bands |
| --- | --- | --- | --- |
| steady | 3%, 3% | 0, 0 | 0.5, 0.5 |
| one jump over the range | 38%, 50% | 10.8%, 0.7% | 86, 1.0 |
| smooth | 3%, 40% | 16.3%, 0.3% | 11, 1.0 |
| sharp | 7%, 45% | 31.6%, 1.4% | 14, 1.3 |

With ideal hardware no second is marked, before or after. Steering does not read the mark.

**Test.** `LiveDeliveryTest.afterAJumpItIsMarkedUntilTheLateMetersHaveCaughtUp`, `OneAlarmForEachEpisodeTest.itsCauseStandsForAWhileAndItsAmountIsOfThePresent`, `DashboardOfRealUnitsTest`, `PageTest`.
