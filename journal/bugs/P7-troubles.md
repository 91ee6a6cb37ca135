# P7: The list of troubles named sound units, and missed broken ones

Found by: the outside review of 0.4.0.

**Showed.** With no fault, 40 of 1,000 real units stood as `not_following`. Of 45 units that never follow, 27 were listed.

**Cause.** Any ceiling listed its unit, though one late reading or a stall puts one on a sound unit too. A unit that failed a small load was learned as slow, and so never got a ceiling.

**Fix.** Ceilings steer as before, but a unit is listed only if it fell short by a tenth of its nameplate, or gave nothing. Where its like are known to stall, a failure at zero must come again after the longest pause.
A unit that has never moved teaches nothing under a small load, and is listed once it has been asked for twice as long as its kind takes to start.

**Tried.** Listing by how sudden the failure was left 13 sound units, nearly all near their minimum power. Learning nothing at all from a unit that has not moved slowed the cover for a trip.

**Test.** `TroublesAreTrueTest`, 2 of 2 failed.

[P7c](P7c-listed-on-one-reading.md) and [P7d](P7d-never-listed.md) have what was left.
