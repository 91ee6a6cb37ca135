# N12: `restored` comes late, or never, on late meters

**Showed.** Sixty real units kept to one standing target for 100 s, and got 29 warnings and no `restored`. Under a target every 2 s it came 10 to 63 s after power was back, or never.

**Cause.** So small a pool's margins are too wide for its newest seconds, so each repeat and most targets were a new alarm, and no proof was ever newer than the last alarm.

**Fix.** A standing target's doubt only awaits meters while the pool is calm and readings keep proving older seconds. A lapse ends with the first proof of a time since which the pool has been calm, whatever was doubted later.

**Tests.** `RestoredTest`, `StaysUsefulTest.soIsARealOne`.

**Still open.** In 30 runs of 60 to 500 real units, `restored` now came with the first `met`: after 7 to 27 s, and within the aim of 12 s in 11. The slowest meters describe a time 9.5 s ago, their repeats wait for a record,
and at 60 units their steps alone are as wide as the band. An earlier `restored` would rest on a prediction. `StaysUsefulTest.soIsOneWhoseReadingsProveNothingForLonger` is expected to fail.

## A deadline of 2 s

A proof keeps half a second clear on each side of a tick, its newest reading is half a second old, and the last call comes 0.35 s early. Short deadlines now get their proofs afresh, but with prompt meters a sound standing target
still got 20 to 32 marked notices a minute at 2 s, and up to 7 at 2.5 s. So a new `deadline_ms` under 3,000 is refused. A stored one stays, and raises no alarm (`MarkedNoticeTest`, `ShortestDeadlineTest`, `FleetDeskTest`).
An exact meter repeats one value until a record bears it out, and needs 4.5 s.
