# N15: Notices that were owed waited for a new target

Found by: the outside review of 0.4.0.

**Showed.** After a restart of all, open targets got no late notice, and a dropped target could end with no word.

**Cause.** Both were told only when a revision committed, and none is made of a target of unknown age.

**Fix.** A coordinator that owes either proves by a read of the log that it still leads, and then tells them.

**Test.** `NoticesOutliveARestartOfAllTest`.

**Cost.** None.
