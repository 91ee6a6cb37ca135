# N11: A notice gave as little as 1% of the lack

Found by: the outside review of 0.4.0.

**Cause.** The size was the target less the available power, which counts untried headroom and each failed unit's allowance for a retest. A doubt was sized by a forecast that presumed silent units to deliver.

**Fix.** Once power is behind the corridor, the size is the target less power. A target that the bounds rule out is sized by its closest approach. A doubt is sized by the bounds.
A cut to the award is added to the pool's own lack.

**Test.** `ShortSizeTest`, 4 of 4 failed. With the fleet derated to 15%, all 130 sizes of ten runs were within a band or a fifth of the true lack.
