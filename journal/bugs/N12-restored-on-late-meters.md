# N12: `restored` comes late, or never, on late meters

Found by: the outside review of 0.4.0.

**Showed.** Sixty real units kept to one standing target for 100 s, and got 29 warnings and no `restored`.

**Cause.** So small a pool's margins are too wide for its newest seconds, so each repeat and most targets were a new alarm, and no proof was ever newer than the last alarm.

**Fix.** A standing target's doubt only awaits meters while the pool is calm and readings keep proving older seconds.

**Test.** `RestoredTest`.

**Still open.** Under a target every 2 s, in 30 runs of 60 to 500 real units, `restored` came 10 to 63 s after power was back, and once not within a minute. The aim is 12 s, and `StaysUsefulTest.soIsARealOne` is expected to fail.
The first proof of any kind came after 7 to 27 s, and within 12 s in only 11 runs. The slowest meters describe a time 9.5 s ago, and their repeats wait for a record.

**Tried and undone.** Ending a lapse with that first proof if the pool had been calm since, whatever was doubted later. A doubt is the first sign of a second fault, so in 50,000 targets five `restored`
then followed a true alarm (`RestoredTest.aLateProofEndsNoAlarmOfANewerFault`).

**Tried and undone.** Marking every doubt of a calm pool whose energy counters were in the band, so that fewer alarms had to be outlived. In 30 runs `restored` then came within 12 s in 7, where none had, and after 37 s at worst.
But readings prove only about half of the targets of 60 real units, so the mark was often untrue, and the alarm only came later.

**Not done.** Counters cannot stand in for readings. No agent promises that they are prompt, and a late one would prove a time before the fault.

## A deadline of 2 s

A proof keeps half a second clear on each side of a tick, its newest reading is half a second old, and the last call comes 0.35 s early. Short deadlines now get their proofs afresh, but with prompt meters a sound standing target
still got 20 to 32 marked notices a minute at 2 s, and up to 7 at 2.5 s. So a new `deadline_ms` under 3,000 is refused. A stored one stays, and raises no alarm (`MarkedNoticeTest`, `ShortestDeadlineTest`, `FleetDeskTest`).

An exact meter repeats one value until a record bears it out, and a steady unit closes a record only when its hold is renewed. So a standing target on such meters got marked notices under a deadline of 4.5 s.
Once a closed record has borne a value out, the open one now goes on doing so (`ShortestDeadlineTest.norDoesAnyThatCanBeSet`). An agent of 0.4.0 has no open record, and still needs 4.5 s.

**Still open.** At 3 s, one sound pool of 100 units in 40 gets a marked notice every minute or two. One unit has a quarter of its power, and that meter's noise takes a third of the band.
Loading that unit last changed nothing. `MarkedNoticeTest.soTheyDoBesideAVeryLargeUnit` is expected to fail.
[Test loads](P7f-test-loads-cost-notices.md) are not the cause, but can add to it: in 260 s that pool got 2 such notices without them, 2 with loads from 120 s, and 6 with loads from 60 s.
Fifteen other pools got none in any of the three (`MarkedNoticeTest.soTheyDoWhileUnitsAreExamined` has three of them).
