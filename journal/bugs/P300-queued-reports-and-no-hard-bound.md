# P300: Busy nodes gave up to 17% of the sold power unasked

Found by: the sweep of 0.8.0 (`large-fleet`, and design 1).

**Showed.** `large-fleet` gave 4.7 to 17% unasked, where 0.7.0 gave under 1%. In the lab, reports that waited 0.2 to 1.2 s under punctual ticks gave over 3% in 6 of 24 runs, and 55% was delivered.

**Causes.** The hard bound held only while revisions were shed, which 414cf6e5c had moved from ticks 60 ms late to 700. The planner was told of waiting reports only if ticks were late too, and never of dropped ones, so it blamed the units.
A successor made its first plans before it was told of any strain.

**Fix.** [One owner of the time through which reports are read, and the hard bound under any strain](../decisions/read-through.md).

**Test.** `QueuedReportsTest`: no run is over 3%, and all targets are delivered. The lab's nodes now have an inbox that can queue. [The runs at size](../decisions/unasked-power-at-size.md) have the real processes.

**Cost.** See the decision.
