# R10: Raising `retention_days` left every node unready

Found by: the outside review of 0.4.0.

**How it showed.** All nodes waited for rows that none had.

**Cause.** A stub counted as damage unless the present setting had expired it.

**Fix.** A stub with the right link is always whole. If the setting would keep its rows, the peers are asked for them in the background. A node that lacks the file takes such a stub only after asking every peer. A replicated mark of what was given up was weighed, and would not have mended clusters that are in this state already.

**Test.** `RetentionChangeTest`.

**Cost.** While such stubs remain, a replica sends a small request each second. A new disk waits about 4 s longer.
