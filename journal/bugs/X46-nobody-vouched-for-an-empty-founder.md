# X46: The node world's staff never gave the word that an empty founder needs

Found by: fresh node seed 5010231.

**Showed.** A pool never had a coordinator again, and the last chores did not end.

**Cause.** The world's. A founder's disk filled up as its pool was created, and a second founder was lost for good. The first had stored nothing, and cannot tell that from a replaced disk. `status` asked for `vouch --damaged`, which the person on call did not know.

**Fix.** That person gives the word while it is true, as for the other two. No check has changed.
