# R17: A lost pool could not be restored once a replica of it had moved

Found by: a tester of the operator's tools.

**Showed.** On five real nodes. After a drain, a pool's three replicas lost their disks. It never had a leader again, so `restore` and `restore --give-up` both failed.

**Cause.** Empty logs found a group only if they are its founders, and none has joined since. Nothing made that true again.

**Fix.** When every replica reports an empty log and every other node reports none, the catalog names the present replicas as founders, and ends any move. The pool is then lost like one that never moved.

**Test.** `LostAfterAMoveTest`.

**Rejected.** Telling one replica to found the group alone, as the catalog does: the restored record would stand on one disk while the others were added.

**Cost.** It waits for any node that is away, until that is removed.
