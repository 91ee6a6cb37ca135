# M11: Paid availability was lost, misplaced or too high

Found by: the outside review of 0.4.0.

| how it showed | cause | fix |
| --- | --- | --- |
| a change of leader or a held-up seal lost minutes | roll calls waited in the leader's memory | each is logged when it is taken, and waits in the ledger's state |
| minutes went to a later owner | a segment had only the handovers between its revisions | in format 4 they cover its roll calls too |
| `owners.csv` lacked minutes of `availability.csv` | it looked only 8 minutes from a revision | it also reads the last segment before the period |
| a 10 kW unit that reported 65,535 W and 0 W got 10 kW | only the sum of the limits was bounded | a roll call notes what exceeds each rating |

0.4.0 passes over the new log entries. So the cut still carries the roll calls, and replicas of both releases build the same segment. Unsealed roll calls are now read too, so a seal changes no figure.

**Tests.** `AvailabilityIsCreditedTest`, `HoweverItWasSealedTest`.

**Cost.** A roll call is in the log twice, at about 12 bytes a unit each time. Stored roll calls keep their owner, and the bound on the sum.
A leader must have listened for a minute's final 12 s, so a change in those loses that one minute.
