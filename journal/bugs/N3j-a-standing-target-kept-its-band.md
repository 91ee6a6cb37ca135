# N3j: After a change of the band, a standing target was judged by the old one

Found by: a tester of the core.

**Showed.** `band_pct` went from 40 to 3 while a target of 1,443 kW stood, and power was 1,200 kW. No notice came in the next 29 s.

**Cause.** A target's band was fixed when it was aimed at, and only a new epoch aims again. `band_floor_pct` and `sold_kw` were fixed with it.

**Fix.** From its deadline on, the target in force is steered and judged by the pool's present settings. Its verdict stays by the band that it came under.

**Test.** `ChangeOfBandTest`, with and without shards, for a band that is tightened and widened again.

**Cost.** None was seen.
