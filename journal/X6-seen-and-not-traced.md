# X6: Breaches that were seen on real processes, and not traced (open)

None has a fix or a test. The audit's runs were on 01682744, with a load of 40 to 60 on 32 cores. [Its list](../audit/promises.md) has each verdict.

| promise | run | what showed | what is known |
| --- | --- | --- | --- |
| C19 | `resize`, 8311 | With no majority after a jump, power passed zero by 24% of what was sold. | Opposed setpoints ran out unevenly, and nobody could command. |
| C11 | 8311; `local`, real, 3 shards on 5 nodes, 8312 | Repeats paused for over 8 s, and for 4.7 s, while several nodes were down. | Another node's stream had heartbeats. The first warning came in time. |
| E2, B10, C14 | `moves`, 8301; `local`, real, 8308; 8312 | After several restarts, targets were refused for 10 s to a minute. | Up to six nodes shared three cores. The same modes kept these at earlier commits on a calmer machine, so a regression is not ruled out. |
| D13 | `schedule`, real, 8207 and 8310 | With all nodes down for over 10 s, `scheduled_*` was 2% low and `off_schedule_kwh` under half. Once a schedule alone stood at 94 of 100 kW. | A statement ends the schedule 10 s after the last revision ([M13](M13-clock-step.md)). |
| D5 | 8311 | `requested_up_kwh` was 2.2% high. | |
| A9 | 8308, 8311, 8312 | 3 of 5,574 notices, all repeats, are not in the record. | A node was drained, or `replicas` changed. |
| C2 | `steps` with a split, 8304; 8312 | 6 of 66,883 revisions of shards were a few kW off their share. | |
| B9, C23 | `upgrade`, 8303 | An older setpoint won three times, and one marked notice had no last word. | Nodes of 0.4.0 still ran, which have [I1](I1-setpoint-order.md). |
| E1 | 8312 | An orderly stop logged an error of the IEC 104 station. | No harm was seen. |
