# L13k: A leftover log held up all changes after a restart of all

Found by: a tester of the fix of L13j.

**Showed.** On four real nodes. One was dead until its replica had been replaced, and returned with a flipped bit in its copy of the directory. After a later restart of all, every change got 503, until a person moved a folder.

**Cause.** A node set aside only logs that its process had hosted. This one's first readable directory already placed the log elsewhere, so it stayed. Since [L13j](L13j-log-that-had-moved.md) such a log keeps a restarted catalog in doubt.

**Test.** `LeftoverLogTest`.
