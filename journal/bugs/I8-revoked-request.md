# I8: A revoked admin's open request still took effect

Found by: the outside review of 0.4.0.

**How it showed.** Rows that were sent 60 s after the revocation retired a unit.

**Cause.** The identity was checked only at a request's head, and the sweep of revoked connections left HTTP out.

**Fix.** It is checked after each piece of a body, and the sweep closes HTTP connections too.

**Tests.** `IdentitiesTest.aRequestWhoseBodyEndsAfterTheRevocationTakesNoEffect`, `aSweepClosesTheRevokedAndNoOther`.

**Cost.** None to speak of. A change whose body had ended before the revocation still goes through.
