# N22b: Under a schedule, a late overtaken target was still wiped out

Found by: a tester of the fix of [N22](N22-overtaken-by-nothing.md).

**Showed.** On real nodes. The target was 1.7 s old, and the newer one was refused. The pool went to its schedule alone, and said `operator_silent`.

**Cause.** The schedule's own wait for an overtaken target counts from its due time, and ended before the second after which it is taken up.

**Fix.** The schedule goes on alone only if that target's age is unknown.

**Test.** `EnergyScheduleTest.aLateTargetThatIsOvertakenByNothingIsTakenUpOnTopOfTheSchedule`.

**Cost.** None.
