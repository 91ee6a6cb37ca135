# N10c: Notices of a target that is cut to its award

Found by: a developer, while fixing or checking related bugs.

**Showed.** A pool that was cut by 5 kW lost all its units, and the operator heard only "short by 5 kW". Targets were also `short` and then reached: when the award grew before the deadline, or the cut was little more than a band.

**Cause.** The notice of a cut kept the lapse watch quiet, and took in only a proved lack. It was said from the award of the moment.

**Fix.** A doubt about the followed part is told apart, once a deadline. A cut is `short` only if it is over two bands, and lasts to the deadline.

**Tests.** `LimitToAwardTest`, `EveryNoticeIsTrueTest`.

**Cost.** A cut of one to two bands is now `unconfirmed`.
