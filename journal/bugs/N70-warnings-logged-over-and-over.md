# N70: After a cut of four hours, warnings are logged over and over (open)

Found by: a reader of the design, on real processes.

**Showed.** A node came back with 4,096 kept warnings. Its file stayed, and the pool's log grew by about 60 KB a second.

**Cause.** Whether a warning is logged is read from a cache of as many keys. One new notice pushes out the first, which is then new again and pushes out the next.

**Not yet tried.** Hand them over in small pieces, and forget each once its commit is seen.

**Test.** `LateWarningsTest.theMostThatANodeKeepsAreDoneWithOnceTheyAreLogged`.
