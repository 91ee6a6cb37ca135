# N19b: A cut-off node with no replica of the pool answered `unknown`

Found by: the audit, seed 8501.

**Showed.** In check `5d`. Nothing that node 1 sent reached its peers for 7.7 s. Two targets came 2.9 and 4.3 s into the cut, for a pool that it did not replicate. Each got `unknown` after 2.8 s, and not `refused`.

**Cause.** The fix of [N19](N19-answers-and-bursts.md) is in a pool's followers. Any other node queued the target for each replica, connected or not. A queued message may still leave, so silence had to be `unknown`.

**Fix.** A target is only put on a connection whose other end has given a sign of life in the last 1.75 s. Any other replica is first asked for its clock, which every release answers, and gets the target only if it does.
That may take 2 s, or 250 ms if the last attempt to reach it failed. So `refused` still means that the target never left, or was refused by all who got it.

**Test.** `CutOffWithoutAReplicaTest`.

**Not taken.** Leaving out the replicas that are known to be absent. That knowledge is missing for a node that was never dialled, and outdated for one that has come back.

**Cost.** The first target over a new connection takes one more round trip. On slow links it is refused if all replicas have just come back. Within 1.75 s of a cut the answer is still `unknown`.
