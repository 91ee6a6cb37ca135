# N2: `repeat` numbers were used again

Found by: the outside review of 0.4.0.

**Showed.** A follower warned alone while cut off, or nodes restarted after a snapshot. The next real warnings were counted from 1 again, and a client that drops repeats heard nothing for over 20 s of no power.

**Cause.** The number was a count of what one process had told. Two more ways to the same silence: an uncommitted epoch's warning took the key of the target that later got that epoch, and an old warning that reached the log late put every replica's next one off by a deadline.

**Fix.** `Repeats` takes the number from the time, in steps of 250 ms: the epoch's age on the replicas' own clocks, or the wall clock, in a range of its own, where the age is unknown or the epoch uncommitted. Odd numbers await meters. A peer's warning counts from when it was raised.

**Test.** `DroppingRepeatsLosesNoWarningTest`.

**Not taken.** Keeping the highest number in the snapshot misses those that never reached the log.

**Cost.** Numbers have gaps. Two replicas that warn on their own across a step's edge are both heard. After a restart of all, the numbers rest on wall clocks: one that steps back can repeat a number of that same outage.
