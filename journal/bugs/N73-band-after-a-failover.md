# N73: A successor judges an open target by the newest band

Found by: a tester of clients' histories, on real processes.

**Showed.** With a deadline of 60 s, a pool gave 300 of 340 kW. Its band was widened from 3% to 20%. A successor said `met` 38 s later.

**Cause.** A follower keeps only the newest of the settings that are over 30 s old, and its planner is told the earlier aims after them.

**Fix.** `Script` keeps with each earlier aim the settings that it came under, and tells a new planner those first.

**Cost.** None.

**Test.** `BandOfAnAimTest`.
