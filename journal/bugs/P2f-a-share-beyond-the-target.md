# P2f: A shard's revision did not add up within its pool's band

Found by: the audit.

**Showed.** In 6 of 66,883 revisions of the audit's runs 8304 and 8312, a shard's allocated, held and short power were a few kW off its share, and beyond the pool's band.

**Cause.** A shard left a gap of up to its own band out of `short_kw`. That band grows with its share, which can be larger than the pool's target while other logs oppose it.

**Fix.** A gap is left out only if it is within the pool's band too.

**Test.** `RevisionsAddUpTest`.

**Cost.** None. Steering is unchanged.
