# L26: A pool that lost every log during a move could not be restored

Found by: node seed 100719, and then a tester on real processes.

**Showed.** The pool was never founded again, so it was not called lost, and `restore` failed. `status` said to wait.

**Cause.** An empty replica that joined later keeps a group from being founded. The catalog called the move off, and that replica went away. Its answer stayed with the others for ever.

**Fix.** While no answer has a log, that of a newcomer is forgotten once it is silent and in no lineup that it or this replica has heard of.

**Test.** `LostInAMoveTest`.

**Cost.** None.
