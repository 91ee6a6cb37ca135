# L8: vouch refused the deadlock that it is for

Found by: the outside review of 0.4.0.

**Showed.** The survivor was restarted and vouched for, and the removed replica came back over 10 s later. `vouch` said "was not waiting", and `status` said to wait.

**Cause.** The word expired, and the route and the status guessed the deadlock from the phase, which a restarted replica never reaches without a leader.

**Fix.** `ReplicaStatus.need` says which word ends the wait, and `status` prints that command. The replica itself decides whether a word applies, at once, and keeps none for later.

**Test.** `GivingUpTest.theDeadlockIsNamedAndEndedLongAfterTheWordForTheDisk`.

**Cost.** See [L1](L1-true-vouch.md).
