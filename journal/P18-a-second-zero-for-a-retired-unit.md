# P18: A retired unit got a second zero (open, partly traced)

Found by: the audit, seed 8509.

**Showed.** Once, in a rerun of `resize`. A unit got its zero as it was retired, and another 42 s later, with a hold of 2.5 s. The coordinator had been restarted in between, and had sent it nothing.
No other retired or suspended unit got such a zero in that run, or in 15 others.

**Traced.** The hold is that of a steered unit, so it was no probe. By reading, the planner steers a retired unit with no baseline only if it believes it to be loaded, and this planner could have that only from a report.
The zero left 0.1 s after another node became a holder again. That node had stopped being one just as the unit's last load ended. This points to a report that was 42 s old.

A planner ignores a late report of the same boot. One of an earlier boot, which it has never heard, it takes for a reboot. It believes that load, and takes it off.

**Not shown.** That such a report came, where it lay, and that the unit had rebooted. The audit reboots units at random, and its record has neither boots nor these reports.

**M3d.** Nothing points to it. It changed no planner code, and only drops a retired slot's reports that name a later command than the slot's last. This unit's did not: the record of its first zero was stored.
The test shows the second zero with a planner alone.

**No fix was tried.** A planner could leave a retired unit alone unless it has itself seen a load sent to it, but a new coordinator could then not take a real load off.

**Test.** `RetirementTest.norIfItHasRebootedSince`, marked. It shows that one way, which may not be the audit's.
