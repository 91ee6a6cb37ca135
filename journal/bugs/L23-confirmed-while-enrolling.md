# L23: While units were enrolled one by one, changes were confirmed without the pool's log

Found by: a tester of the log.

**Showed.** In a new pool with a busy client, a suspension and a sale got 200 at once. The unit got new loads, and commands were recorded for the seller: for seconds with no fault, and throughout a partition.

**Cause.** A pool that was not marked as founded was taken to steer nothing. The mark came only from a poll that knew the pool's newest row, and each enrolment made a new one.
Also, a host that was no member of the catalog got pages that were newer than its directory, and threw them away when the directory passed them.

**Fix.** The wait is skipped only while every log of the pool [awaits its id](../decisions/log-ids.md). Reports are dated as in [L24](L24-busy-desk.md).
A member answers with the directory that lists its pages, and the host defines the pool by that one, even if it knows a newer one by then.

**Test.** `BusyDeskTest`.

**Cost.** Such an answer carries the rows that have changed. A change of a lost pool that is being founded again now waits for that.
