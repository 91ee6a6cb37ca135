# N19b: A cut-off node with no replica of the pool answers `unknown` (open)

**Showed.** In the audit's seed 8501, check `5d`. Nothing that node 1 sent reached its peers for 7.7 s. Two targets came 2.9 and 4.3 s into the cut, for a pool that it did not replicate. Each got `unknown` after 2.8 s, and not `refused`.

**Cause.** The fix of [N19](N19-answers-and-bursts.md) is in a pool's followers. Any other node passes a target on in `Targets.forward`, which sends it even to a peer that is known to be absent, and takes silence for `unknown`. Absence only changes the order of asking. So it lasts as long as the cut, and a cut in both directions takes the same path. 0.4.0 forwards in the same way. The answer is true and a retry at another node is safe, but the operator loses 2.8 s.

**Fix to try.** None has been tried. In `Targets.forward`, send nothing to a replica that `Peers.absent` names, and count it as a refusal. That must be decided before sending, since a queued message may still leave. Absence ends only with a dial, so `ReplicaClocks.refresh` must go on asking. A lane takes about 1.75 s to give up, and longer if it has yet to be dialled: check that against the 2 s of `5d`.

**Test.** `CutOffWithoutAReplicaTest`. Its clock is virtual, but the patience of a call is not, so it takes 3 s while it fails.
