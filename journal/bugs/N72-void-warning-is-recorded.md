# N72: A void warning was recorded under another target's epoch

Found by: a reader of the design, on real processes.

**Showed.** After a cut of over 2,048 targets, a warning for one that was never accepted stood in the record under another's epoch. If the epoch went to an order, no long cut was needed.

**Cause.** An unknown `seq` was taken for the same one.

**Fix.** A warning of an epoch that is not yet committed carries the token of its proposal, and replicas keep the first epoch of each of the last 1,024 coordinators. It is recorded only if its `seq` or its token is known to be the epoch's. An epoch that a leap has skipped has neither.

Sound nodes also streamed such a warning when they were handed it (audit run 11027). They now do so only once it is logged.

Dropping whatever is forgotten would have lost the warning of a follower that was cut off between a proposal and its commit.

The node that raises such a warning must stream it, since the target may have been accepted. The audit's runs 16006, 16007 and 16013 had four on nodes that were only starved, each for a target that never was.
Nothing told them from the warnings of the epoch's true target but the `seq`. They now have `epoch_unconfirmed`. Naming epoch 0 instead would leave an accepted target with no notice under the epoch that its answer gave.

**Tests.** `LateWarningsTest` and `NoticeRouteTest`.

**Cost.** A few bytes in each snapshot for each coordinator. If a lost proposal's `seq` was accepted again under the same epoch, its warning is dropped after such a long cut.
