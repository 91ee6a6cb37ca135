# I4b: Other requests within the limits ended a node

Found by: a developer, while fixing or checking related bugs.

**How it showed.** One node with TLS, 20,000 units and a heap of 256 MiB. Each of the first three ended it with OutOfMemoryError.

| Load | Cause | Fix |
| --- | --- | --- |
| 285 connections read a pool's units, or `/v1/fleet`. | An answer was counted only once it was built, and all were built at once. | A handler that blocks with much in hand reserves first (`Request.reserveForAnswer`). So do the dashboard and a log's tail. |
| The same, with that mended. | The catalog's leader kept each page of 10,000 units for 10 s, in case its asker came again. | It forgets a query once answered, since one can be run again. Queries then no longer use up its 4,096 places either. |
| 64 IEC 104 masters send commands and acknowledge nothing. | Each could queue 50,000 answers. | The queue's limit follows the number of pools that the master sees. |
| Worked out, not run: a maker opens half of `max_links`. | A link with TLS takes 8.6 KB (measured on 8,500), and the limit ignored the heap. | Links get half of the heap at most. |

**Tests.** `CrowdingTest.anAnswerIsNotBuiltUntilThereIsRoomForIt`, `RequestReceiverTest`, `SessionTest.aMasterThatSendsAndNeverAcknowledgesMayQueueOnlyWhatItsPoolsNeed`,
`MqttServerTest.withTlsASmallHeapHasFewerPlaces`.

**Not taken.** A few turns for each identity's handlers. Without TLS two nodes that ask each other would wait for each other.

**Cost.** On a heap under 640 MiB one identity's full pages of units are built one after another. With TLS, a heap under 2 GB lowers `max_links`.
