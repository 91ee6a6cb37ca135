# K313: A successor dropped the load of a slow unit whose agent had just died

**Found.** `TransitionsUnderLastingLoadTest`.

**Showed.** Slow units' agents died under 11 kW, and the coordinator 9 s later. Its successor gave 81 kW for 70.

**Cause.** It replayed those units' last reports, which were older than its lessons and so were passed over. But a unit that has been heard is held to its limits, and the lesson had none. So its guess was zero.

**Fix.** A slow unit's lesson has its limits.

**Test.** `FirstSlowReportTest.aReportFromBeforeTheLessonTakesNothingOffIt`.

**Cost.** Lessons of slow units have a new version. A successor passes over those of 0.8.0, as after a restart of all nodes.
