# N220: A plain miss had no alarm of its own (open)

Found by: `UnalarmedMissTest`, after a change of steering drew its seeds anew. No rule of the verdicts changed.

**Showed.** Sixty real units behind late counters, on crowded nodes, reversed from −30 to 87 kW. They got to 83 kW, which is 1.7 bands short. The raw readings showed that 4.9 s after the deadline.
The target had a notice that awaits meters, and was never `met`. But it got no alarm, where one is promised within a second.

**Cause,** as far as it was traced. The estimate had the pool 0.3 bands off, and the middle of the proof's bounds under 0.1. Both rest on the units' fitted responses between their readings, which is the likely error.

**Not tried.** Judging a miss by the raw readings alone, as the test does.

**Test.** `UnalarmedMissTest.evenIfThePathBetweenLateReadingsSeemsToReachTheTarget` is expected to fail. The other 79 runs of its kind keep the limit, and this one keeps the other checks.
