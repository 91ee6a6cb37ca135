# P3b: A drill exported its record while the pool still wound down

Found by: a failed run of CI.

**Showed.** `ManyMachinesTest` failed once: a revision had reached units, and was not in `epochs.csv`.

**Cause.** A drill took a pool to be at rest 15 s after its last target, at any moment with no record waiting. Revisions went on until 22 s, and since [P3](P3-stray-power.md) for up to 45 s, with pauses in which no record waits.

**Fix.** The rule by which the coordinator rests stands once, in `Rest`. The status gives it as `at_rest`, and drills wait for that.

**Test.** `PoolRestTest`: no revision follows `at_rest`, which comes after 23 s, or 46 s while units stay loaded.

**Cost.** One more field in the status. Against nodes of 0.4.0, `operate export` waits its full minute.
