# X6: Breaches that fault runs showed before any test did (traced)

The audit's runs were on 01682744, with a load of 40 to 60 on 32 cores.

| promise | run | what showed | what it was |
| --- | --- | --- | --- |
| A6 | `three-failures`, seed 9601 | A record of the last seconds was not in the settlement. | [X7](X7-late-records-counted-as-lost.md) |
| C19 | 8311 | With no majority after a jump, power passed zero by 24% of what was sold. | [P3d](P3d-holds-that-end-unevenly.md) |
| C11 | 8311, 8312 | Repeats of a warning paused for over 8 s. | [N3f](N3f-no-replica-and-only-heartbeats.md) |
| E2, B10, C14 | 8301, 8308, 8312 | After several restarts, targets were refused for up to a minute. | [L17](L17-refusals-after-restarts.md) |
| D13 | 8207, 8310 | The statement left out a part of the schedule while all nodes were down. | [M13b](M13b-schedule-in-an-outage.md) |
| D5 | 8311 | `requested_up_kwh` was 2.2% high. | [M14](M14-due-too-early.md) |
| A9 | 8308, 8311, 8312 | 3 of 5,574 notices were not in the record. | [N15b](N15b-warnings-of-a-dropped-replica.md) |
| C2 | 8304, 8312 | 6 of 66,883 revisions of shards were a few kW off their share. | [P2f](P2f-a-share-beyond-the-target.md) |
| B9, C23 | 8303 | During an upgrade an older setpoint won, and a marked notice had no last word. | [I1c](I1c-order-through-an-old-station.md), [N14c](N14c-no-last-word-in-an-upgrade.md) |
| E1 | 8312 | An orderly stop logged an error. | [I4c](I4c-error-at-a-stop.md) |
