# I9b: A replica that was not ready still exported its figures

Found by: a developer, while fixing or checking related bugs.

**How it showed.** By reading. The docs say to take `max` by pool, so a cut-off replica's replaced target, or its old `pool_covered` of 1, could win over the truth.
Its silent units also counted towards `MakerOutage`.

**Cause.** The fix of I9 gave the metrics the one readiness, and left the other gauges as they were.

**Fix.** Such a replica exports only its replication, its conditions and what is sold. A finding that several nodes give now also names its pool once.

**Tests.** `ClusterDiagnosisTest.aReplicaThatIsNotReadyHasNoFiguresInTheMetrics` and the one after it.

**Cost.** A pool's graphs have a gap while no replica is ready.
