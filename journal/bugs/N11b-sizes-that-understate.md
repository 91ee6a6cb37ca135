# N11b: Notices that gave a fraction of the lack

Found by: a developer who tried to break fixes that others had made.

**Showed.** "The setpoints do not sum" gave 77 kW when 177 were lacking, and a late `short` 142 of 347 kW.

**Cause.** The first had only the allocation's gap. The second was the least that readings allow, or the forecast's, and neither knows of a fault that late meters have yet to show.
For the same reason an `unconfirmed` could give a tenth of the lack, or be marked as expected to end well while all units had stopped.

**Fix.** The planner follows each unit's energy counter through its records, and keeps the pool's power by those for each tick. A notice gives what that lacks, if it is more, and is not marked if that is over two bands.
The notice of a pool with shards whose setpoints do not sum now has the same size as any other's.

| in 7,500 targets with hidden faults, too small by over a fifth | before | after |
| --- | --- | --- |
| a late `short`, of 30 | 16 | 0 |
| an `unconfirmed` at the last call or for a target out of reach, of about 590 (by over a quarter and a band) | 45 | 0 |

Four late `short`s are now over a fifth above the closest approach, as power came back just at their deadline.

**Tests.** `ShortSizeTest`, `UnallocatedTargetTest`.

**Tried and failed.** Sizing a late `short` by the middle of its bounds, or nine tenths of the way across, gained nothing. Adding the counters' newest excess to the forecast left 7 of 30 too small, since it lags.

**Cannot be fixed.** Until its next report, or for as long as both its meter and its counter lag, a unit that has stopped sends the same bytes as one that has not. Any size is then false for one of the two.
`ShortSizeTest.andOfOneThatNothingShowsYet` is expected to fail. A notice that setpoints do not sum comes at once, so it is the most exposed.

**Cost.** A little work for each report, and 64 more numbers in a shard's sums.
