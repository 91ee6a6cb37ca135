# P1c: An allocation leaves out orders of silent units (open)

**Showed.** The audit's `3p` found `allocated_kw` and `held_kw` together over a band below what units were told, in 43 of 2,116 revisions (seed 8405).
All 43 lie in the first 75 s, in which that run withheld the reports of some units and lost three coordinators. None lies in its calm. Of them, 20 pass if a unit whose reports were withheld may count as zero. The other 23 were not traced one by one.

**Cause.** A silent unit counts with what it is presumed to follow. It may also have heard a later command, or have been asked for more in case it hears.
In the lab, with the reports of 40% of a tight pool lost and its commands arriving, the sum is up to 11 bands too low. With no fault but the real fleet's own dropouts, 2 revisions in 48 runs were off, by 1.4 bands at most.

**Why it is open.** A unit that is silent and hears sends the same reports as one that is cut off, which is none. So no figure is the sum in force in both cases.
Counting all that was told would take it off `short_kw`, and a pool with dead units would show no shortfall in its record. That was judged the worse error, and was not tried. A further column could state both.

**Test.** `AllocatedPowerTest.andWhatSilentUnitsWereAskedForInCaseTheyHear`, expected to fail.
