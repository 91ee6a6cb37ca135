# I25: One unit's doubt made its pool's bounds useless

Found by: a tester of the clients and connectors.

**Showed.** On a real node. One 5 kW unit of 60 stated the largest `doubt_j`. The pool's bounds were 0 to 53,688 kWh, for 1.35 delivered, and nothing named the unit.

**Cause.** A stated doubt had no cap.

**Fix.** A unit's doubts together count up to what it can have moved in its records so far. A cap for each record would cut a true doubt that comes late. A record that doubts more than it can have moved itself counts under `doubtful_counters`.

**Cost.** A late doubt of the day before is no longer added in full to the next day's bounds.

**Test.** `BoundsTest.aStatedDoubtCountsOnly*`.
