# N14: "Was sent before" was false, and not in the record

Found by: the outside review of 0.4.0.

**Showed.** A node's own second copy of an overtaken target drew the reminder, which was never logged.

**Cause.** A copy was told from an operator's repeat by the count of later epochs.

**Fix.** A target gets a reminder only after its deadline. It is logged like any warning.

**Tests.** `EveryWarningIsRecordedTest`, `StartingAgainTest`.

**Cost.** A reminder now shows in the pool's condition for 6 s.
