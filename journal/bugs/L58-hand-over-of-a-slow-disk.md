# L58: One slow disk of three delayed a target by up to 1.6 s

Found by: the audit, in runs 11027 and 13010.

**Showed.** One target of each run was late by about one slow sync, which looked like the cause. On three real nodes it was the first target after the slow node had handed the pool over, and it took 0.7 s where the others took 20 ms.

**Cause.** A leader whose disk is 5 s behind handed over at once. Its successor's fence wait could then span the next target.

**Fix.** The log names the successor, and the pool hands over just after its next target, as it does for a rest or a drain. At a lag of 10 s the log waits no longer.

**Test.** `SlowCoordinatorTest`. `OneSlowDiskTest` shows that no commit waits for that disk.

**Cost.** Such a leader stays for up to a period longer.
