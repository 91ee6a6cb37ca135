# N31: A repeated `short` can be too small (open)

Found by: 600 seeds of the market's world.

**Showed.** In seed 480 a target of 126 kW got a `short` of 62 kW while units were out of reach. Power was between 15 and 50 kW, so at least 76 kW were missing.

**Cause.** Not traced.

**Test.** `RareMarketSeedsTest` is expected to fail.
