# M25: A test's energy was not metered

Found by: a tester of the desk.

**Showed.** A rehearsal moved 0.83 kWh up and 0.82 down. The pool's `metered_*` had 0.012 and 0, and the owners' had none.

**Cause.** The owners' statement left a test's commands out altogether. The pool's signs by each epoch's sum, and a test in an idle pool is one epoch.

**Fix.** Both count a test's records, each by its own sign.

**Test.** `TestEnergyIsMeteredTest`.

**Cost.** A day with a test gets a correction.
