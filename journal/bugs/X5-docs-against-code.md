# X5: Statements of the docs that the code or the figures contradicted

Found by: the outside review of 0.4.0.

**How it showed.** By reading the docs of 0.4.0 against its code and its measurements.

**Cause.** Caveats were added to one page where a check had failed, and the promise stayed on another.

| | 0.4.0 said | but | outcome |
| --- | --- | --- | --- |
| D1 | A fault never costs a right answer. | Pauses and partitions brought false and missing notices. | The code is mended ([N2](N2-repeats.md), [N3](N3-blind-replicas.md), [N10](N10-roles.md)). The promise stands, and links to the known issues. |
| D2 | `accepted` waits for all setpoints. | A shard was waited for only 1.5 s. | The code is mended ([N13](N13-accepted-waits.md)). The page on verification still had the old rule. |
| D3 | What was committed leaves within a second of a cut. | A shard commands for its grant, and the limit grows on slow links. | The code is unchanged. Promise 5 now gives both, and the [paused sender](N19-answers-and-bursts.md). |
| D4 | Without a majority all units rest within 10 s. | A hold could begin 3 s late. | The code is mended ([N18b](N18b-baseline-in-ten-seconds.md)). |
| D5 | Only meters prove a target. | Learned responses counted. | The code is mended ([N7](N7-frozen-coarse-meter.md), [N8](N8-predicted-met.md)). A response still gives the shape between two readings, as the page says. Promise 3 no longer assumes anything of silent units. |
| D6, D7 | The changelog's "Fixed", and the audit's result in the figures. | Both claimed more than the runs showed. | See the [changelog](../../CHANGELOG.md) and the [figures](../../docs/figures.md). |
| D8 | The same `seq` and value always give the same epoch. | Only for 2,048 targets, and not after a new start or a restore. | The reference gives all three limits, and the OpenAPI description the first. |
| D9 | The tests open what each release wrote. | The sample of 0.4.0 was older than the release. | There are two from the release ([X2](X2-samples-of-the-release.md)). |
| D10 | Targets are refused for load only at the rate limit, or after a stall. | Also when the record is full, or they have waited too long. | The limits name all four. |
| D11 | Any round trip under 1 s is fine. | At 0.8 s a pool with shards answers `unknown`. | The limit had been cut to 0.3 s for shards. It is 1 s again, and the rest a known issue ([N20](N20-slow-links-age-suspend.md)). |
| D12 | One log steers 150,000 units, and losing a holder needs no handover. | One of 70,000 real units delivered 67%, and a lost holder once cost 7 targets. | Pools split at 50,000 ([P8](P8-size-of-one-log.md)). No handover takes place, so that sentence stays. Neither run was repeated. |
| D13 | A second node that restarts waits for the first. | It goes on, unless the two went down together. | The runbook says so in both places. |
| D14 | The catalog is stuck if all its members lose their disks. | A majority was enough. | It now rebuilds itself. The two cases that are left are a known issue ([L13](L13-majority-without-a-coordinator.md)). |

Two more were found. The runbook quoted a finding that `status` does not have, and expected `short` in a maker's outage, where silent units give `unconfirmed`.
The HTTP reference showed a cause that no node gives.

**Test.** `PagesTest` checks links and commands, and `WalkthroughTest` runs them. No test reads the prose: [the audit](../../audit/promises.md) checks what it promises.
