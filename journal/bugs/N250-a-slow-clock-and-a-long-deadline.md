# N250: A slow clock made the notice of a long deadline late

Found by: fresh seeds 9200112 and 9200163 of the nodes in markets, on 18c182dd.

**Showed.** With a deadline of 300 s, a target's notice came 25 and 42 ms after it.

**Cause.** The coordinator's clock ran 0.1% slow, which the promises allow. That is 0.3 s of such a deadline, and a notice is raised only 0.25 to 0.35 s ahead. Power that came as much too late could also have proved a target `met`.

**Fix.** Notices, their repeats and `met` count a deadline as shorter by the drift that clocks may have in it. The first 20 ms are within every notice's lead, so deadlines of up to 10 s are as before.

**Cost.** A deadline of 300 s leaves 0.58 s less for its proof.

**Test.** `SlowClockAndLongDeadlineTest`.
