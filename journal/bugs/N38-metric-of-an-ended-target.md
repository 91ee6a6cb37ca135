# N38: The metric of the target kept one that had run out (fixed)

Found by: a tester of the desk's tools, on real processes.

**Showed.** After the operator fell silent, `tidewell_pool_target_watts` stayed at 100 kW beside a delivery of 0.

**Cause.** It gave the last accepted target, where `status` gives one only while it stands.

**Fix.** It is 0 while none stands.

**Test.** `ClusterDiagnosisTest.norIsThatTargetInTheMetrics`.
