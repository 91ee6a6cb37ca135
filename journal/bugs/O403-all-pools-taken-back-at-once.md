# O403: A node took all pools back because the cut had put it at ease

Found by: a drill of `overload`, with a print of each round of triage.

**Showed.** All three nodes set five of six pools aside, took all back under ten seconds later, and collapsed again.

**Cause.** Ease was taken for the end of the overload, but any deep cut brings it. And more room let a larger pool take the place of those that were served.

**Fix.** Ease doubles the room, to half of all at least, and only further ease brings the rest. More room only adds pools. A node with a pool set aside takes no leads.

**What failed.** Doubling alone took too long after a deep cut for two tests of the recovery. Waiting 3 s for the first step, in place of 4, lost targets in `SharedProcessorTest`.

**Tests.** `PoolTriageTest.aNodeAtEaseTakesPoolsBackInSteps` and `aLargePoolThatComesBackDisplacesNone`, which came with the fix.

**Cost.** The last pools come back 3 s later after an overload.
