# N31: A repeated `short` can be too small (open)

Found by: 600 seeds of the market's world.

**Showed.** In seed 480 a target of 126 kW got a `short` of 62 kW while units were out of reach. Power was between 15 and 50 kW, so at least 76 kW were missing.
In the lab, with 70% of 500 units ignoring their setpoints, `kw` fell to 0.67 of the lack while the units that had failed were retested. In 0.5.0 it was at least 0.96.

**Cause.** The size is now the estimate, and no longer a bound. The market's seed was not traced.

**Test.** `RareMarketSeedsTest` and one case of `ShortSizeTest` are expected to fail.
