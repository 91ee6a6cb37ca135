# N70: After a cut of four hours, warnings were logged over and over

Found by: a reader of the design, on real processes.

**Showed.** A node came back with 4,096 kept warnings. Its file stayed, and the pool's log grew by about 60 KB a second.

**Cause.** Whether a warning is logged was read from a cache of as many keys. One new notice pushed out the first, which was then new again and pushed out the next.

**Fix.** A hand-over has its own list of what it waits for, which only commits shorten. Files go in pieces of 1,024, one for each pool at a time. The same mistake had three more forms:

- A warning that memory had dropped counted as logged, and left the file too. So a longer cut lost its first hours. Files now fill up one after another, and none is written again once it is full.
- A replica that had skipped a warning's entry by a snapshot offered it each second, unanswered. It is now told that the log is done with it.
- A write that failed counted as written, and one failed read barred a file until a restart. Both are tried again.

A tester of this fix found that a cut-off node then offered its files to its own replica, and wrote them again, up to 20 times. A replica with no leader now takes none.

**Test.** `LateWarningsTest`, `WarningsComeToRestTest`. The tester's scripts for this and for [N71](N71-flipped-bit-becomes-a-verdict.md) read only the old format of `notices/`. Taught the new one, both fail on 0.6.0 and pass now.

**Cost.** One more kind of message. `notices/` can grow to 1,024 files, which is eleven days of a cut with up to 32 pools. Beyond that a node keeps only each pool's newest 2,048 warnings, in memory.
