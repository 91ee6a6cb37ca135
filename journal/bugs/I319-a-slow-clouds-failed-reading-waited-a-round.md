# I319: A slow cloud's failed reading waited for a whole round

Found by: a tester of 0.8.0.

**Showed.** With `every_ms: 40000`, readings that got 502 were tried 40 s apart. A gateway that started before its network had no units for up to 15 minutes.

**Cause.** A first page that failed ended the round. The first version of `Sweep` still let the pause grow to `every_ms`.

**Fix.** A page that fails is tried up to 4 s apart, and a single battery up to 15 s, whatever `every_ms` is.

**Test.** `OneFailureTest.aSlowApisReadingThatFailsIsSoonTriedAgain`.

**Cost.** More requests to a slow API that fails, within its rate.
