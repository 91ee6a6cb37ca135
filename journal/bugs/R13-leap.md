# R13: An older backup, restored after two restores, left the pool dead

Found by: the outside review of 0.4.0.

**How it showed.** Units refused every command for its token.

**Cause.** Each restore added a day of doubt to a count that had one already.

**Fix.** The leap is the greater of the clock's, and the last count plus the time since.

**Test.** `LeapTest`.

**Cost.** Refusing a clock that is behind the backup was tried, and dropped: one wrong time in the record would have barred every restore. The leap then adds an hour's steps. After two restores by 0.4.0, a backup from before them still leaps too little for up to a day each.
