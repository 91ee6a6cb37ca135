# N201: A new coordinator took an alarm back with no readings

Found by: the audit's check `3q`, in `rejoin`, seed 16005, on starved nodes.

**Showed.** Power had been 115 kW off for 5 s, and the node's timer had said so. Just elected, that node then said "not known yet: its meters are late". Its own estimate lacked the 115 kW.

**Cause.** An estimate must be outside the corridor for 1.5 s before that is an alarm, since a correction takes as long. A new coordinator counts that time from its first look.

**Rule.** A replica that has lately missed reports gives that time only to a pool with no alarm. While one stands and its estimate is outside the corridor, its notices have no mark.

**Cost.** No new alarm begins by this rule. One that stands may last a little longer.

**Left.** The audit [saw it once more](X6-seen-and-not-traced.md#not-traced) with this rule in, which was not traced.

**Test.** `AlarmAfterABreakTest`.
