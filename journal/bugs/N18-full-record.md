# N18: A standing target grew a full record

Found by: the outside review of 0.4.0.

**Showed.** With sealing stopped, a target that may stand for a day made 3,600 revisions an hour, and a target of zero was refused.

**Cause.** Only new targets asked whether the record had room.

**Fix.** After 15 s with no room the coordinator marks the target as run out, tells `short`, and ramps down.

**Test.** `FullRecordTest`.

**Cost.** The target is not taken up again when there is room: the operator must send one. A schedule that is not followed still adds one notice a deadline.
