# L28: The catalog's majority was put in one site of three

Found by: a tester of the log.

**Showed.** With three, one and one nodes on three sites, the loss of the first stopped every change.

**Cause.** The number of members went by the number of nodes alone.

**Fix.** The catalog has three members where those survive the loss of any site, and five would not.

**Test.** `SeatsOverSitesTest`.

**Cost.** Such a catalog survives one failure of a member at a time, and not two.
