# N7: A coarse meter that froze gave false `met` and silent misses

**Showed.** A register repeats its last value from the moment that its battery stops. In 24 runs: 29 false `met`, 20 silent misses and 12 untold lapses.

**Cause.** Repeats counted as readings at the last call, though nothing had borne them out. A record bore a value out if it was within half of it.

**Fix.** `met` and `restored` rest on `Proof.byMetersAlone` only. From its last reading that is borne out, each unit widens both bounds by the whole range of its orders.
A record bears a repeat out within 3% and the meter's step, up to the last share of its time in which a loss could hide. Verdicts now stay open for 8 s,
so repeats must not come to count when a frozen meter thaws: a record that disputes them, or an unexpected next value, strikes them for good.
The old bounds only decide whether the notice is marked `awaiting_meters`. The proof's columns on the wire are unchanged.

**Tried.** Vouching only up to a record's start left steady units unread for up to 20 s. Striking from zero to the furthest order after every unexpected value
kept the real fleet unproved for 10 s after a derate.

**Tests.** `FrozenCoarseMeterTest` (17 of 18 failed), `ProofTest.butNotUntilItsRecordsBearItOut`, `StaysUsefulTest`.

**Still open.** A sweep of 14,350 targets on new seeds (100 to 250 units; frozen, late, ignoring and derated ones) had no silent miss, no untold lapse, and one false `met`:
a meter 4 s late that froze for 8 s as its battery ran empty. The cause is not traced. It is a test that is expected to fail.

**Cost.** In the lab, seeds 101 to 105, of the targets that were reached, before and after:

| | targets | unmarked notices | marked | `met` by the deadline | `met` within 8 s of it |
| --- | --- | --- | --- | --- | --- |
| ideal, RegD, 1,000 units | 200 | 0, 0 | 0 | 200, 200 | 200, 200 |
| real, RegD, 3,000 units | 200 | 28, 22 | 157 | 193, 27 | 193, 197 |
