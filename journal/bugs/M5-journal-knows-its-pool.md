# M5: After a move, the new pool billed the old pool's deliveries, or dropped them

Found by: the outside review of 0.4.0.

**Showed.** An agent that kept its journal had records of +3 kW joined to the new pool's commands of -1 kW, or receipted and lost. A fresh journal lost whatever was unsent.

**Cause.** A journal named no pool.

**Fix.** Its first line does. Started for another pool, both agents rename the file to `FILE@POOL.old` and serve the new pool at once. A second, stopped agent reports that file's records to the old pool until they have their receipt. The file stays, so that the pool's token still fences if the unit comes back.

**Test.** `PoolJournalsTest`, `HandingInTest` and `examples/agent/test_agent.py`, on journals that 0.4.0 wrote.

**Left.** A journal of 0.4.0 cannot say whose it is, and becomes that of the pool which it is next started for. An agent of 0.4.0 still needs a fresh journal. If it keeps its old one, what joins no command is at least in `unmatched.csv`.

**Cost.** Journal format 2, and 3 for the example, which 0.4.0 refuses. One more connection to each holder while records are owed.
