# N306: Houses that moved during a failover were taken for those of silent units

Found by: the sweep of 0.8.0 (a lead of verdicts), and shown in the lab.

**Showed.** The houses of one maker stopped while the coordinator was paused. The pool did not follow, and missed its targets.

**Cause.** A successor lacks the units that were silent as it took over. The whole difference between its sum and its predecessor's was put down to them, however few they were, and kept for an hour.

**Fix.** Those units are given their share of the silent units' last baselines. The whole difference still counts as doubt until they are heard.

**Tests.** `BaselineHasATimeTest.housesThatMoveInAFailoverAreFollowed`.

**Cost.** Such a pool delivers, but can say only `unconfirmed` until those units are heard or the doubt has faded.
