# M39: The energy of lost commands could go to a buyer, or be invented

Found by: a tester of the fix that first stated it, on real processes.

| showed | cause | fix |
| --- | --- | --- |
| A unit was sold after a restore, and its buyer got the seller's `unmatched_up_kwh`. | The owner was the last of the segment that had the record. | It is the owner of the time at which the record goes on. |
| A restore lost 10 s, and one home battery was stated 100 kWh. | Each record was bounded, but not their number. | A unit's records count only as far as they fit into the lost time and one hold. All are still listed. |

**Test.** `StatementTest.lostCommandsFillNoMoreThanTheLostTimeAndAreTheSellers`.

A day that an older release had issued got no correction for such energy, since new columns are no reason for one. It now does (`CorrectionAfterARestoreTest.anOlderIssueThatLacksTheEnergyOfLostCommandsIsCorrected`).
