# M16: The audit misjudged shortfall, PJM's scores and requested energy

Found by: the audit, seeds 8501 to 8512.

**Showed.** The audit had `shortfall_kwh` 4.4% of the requested energy too high (8512), PJM's accuracy and precision 0.12 too low (8502), and requested energy 2.9% too high (8505). In each the statement was nearer the truth.

**Causes.**
- The audit samples true power ten times a second, and less often when its own process is held up. It gave each sample of a target the same weight, so a lapse in which it was slow counted too little. A second with no sample counted as 0 kW: in 8502 that was one of PJM's samples, at about 480 kW.
- It ended a target at a cut of `keep_target_ms` that was undone after 40 ms, and that the pool never acted on ([M10c](M10c-keep-and-wrong-clocks.md)).
- It dated a change of the keep by its answer, and the record dates it by its request. As all nodes started in 8506, those were 3 s apart. The two errors had cancelled there.

**Fix.** True power is taken in even steps, on a straight line between samples. A change of the keep that is replaced within half a second counts only if the pool then says `operator_silent`.
A change may count from any moment between its request and its answer. The limits are as they were.

**Tests.** `audit/checks/test_statements.py`.

**Judged again.** Those three runs are within the limits. Of 28 pools, `shortfall_kwh` is beyond 0.5% in two, where it was in eight. One is 8506, whose history lacks the times of requests. The other was [M1e](M1e-wide-fence-prompt-commands.md). For what is left of PJM's error, see [M7b](M7b-time-in-band.md).

**Two more faults of the audit**, from a tester of the promises. A fault from another thread could meet a unit's sampling and end the run, so units are now changed under a lock.
And `restated` could read a statement before a minute's availability was logged and again after, so it begins 10 s into a minute.

**Cost.** The mode `backups` waits up to a minute.
