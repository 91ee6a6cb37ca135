# N201: A new coordinator took an alarm back with no readings

Found by: the audit's check `3q`, in `rejoin`, seed 16005, on starved nodes.

**Showed.** Power had been 115 kW off for 5 s, and the node's timer had said so. Just elected, that node then said "not known yet: its meters are late". Its own estimate lacked the 115 kW.

**Cause.** An estimate must be outside the corridor for 1.5 s before that is an alarm, since a correction takes as long. A new coordinator counts that time from its first look.

The first rule covered only a replica that had lately missed reports, and whose own node had an alarm. In run 16030 a successor had missed none, and the alarm was another node's.

**Rule.** An estimate gets that time only if the last word that the operator had, from any node, is no alarm. Otherwise its warnings have no mark while it is outside the corridor.
A replica that has lately missed reports may have missed that word too, so it also goes by the pool's alarm.

**Cost.** An alarm that stands may last a little longer, and a timer's may become the pool's. With and without the rule, false alarms differ by at most 0.02 points in five families of the gate, none of which has starved nodes.

**Left.** The third case, in run 16013, was a notice of a node that still ran 0.7.0. A node that is cut off hears no other node's alarm, and still marks its notices while its units show a successor at work.

**Test.** `AlarmAfterABreakTest`.
