# P18: A retired unit got a second zero

Found by: the audit, seed 8509.

**Showed.** Once, in a rerun of `resize`. A unit got its zero as it was retired, and another 42 s later, with a hold of 2.5 s. The coordinator had been restarted in between, and had sent it nothing.
No other retired or suspended unit got such a zero in that run, or in 15 others.

**Cause.** The hold is that of a steered unit, and this planner could believe it loaded only from a report. The zero left 0.1 s after another node became a holder again, which had stopped being one just as the unit's last load ended. This points to a report that was 42 s old.
A planner ignores a late report of the same boot, but took one of an earlier boot that it had never heard for a reboot. The audit's record has neither boots nor reports, so that such a report came is inferred.

**Fix.** It holds for a late report of any boot. A retired slot's report of a load whose record is stored does not reach the planner, which the log knows after a restart too.
And a planner that has heard a retired unit with no setpoint believes no load of it, unless it has seen one sent since.

**Tests.** `RetirementTest.norIfItHasRebootedSince`, `RetiredSlotsTest.aLoadWhoseRecordIsStoredDoesNotReachThePlanner`.
