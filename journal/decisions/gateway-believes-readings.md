# The gateway believes readings, and lets each failure stay where it is

**Problem.** The sweep of 0.8.0 found twelve bugs in the gateway, with three causes: it believed its own writes, one failure spread to all, and a request that was given up lived on.
`UnrulyApiTest`, which draws files and faults and checks against the batteries' true power, failed on 189 of 200 seeds. It now passes on those, and on the 2,000 of `-Dseeds=2000`.

| Owner | Knows | It replaced |
| --- | --- | --- |
| `PossibleLoad` | Whether a battery may have a load, and which | `loaded`, `releasedMillis`, `loadMillis` and the range of offsets in `Orders`, and the journal's set of ids |
| `Backoff`, in `Orders` and `Sweep` | When one battery or page is next tried | `alone`, a fixed pause of 2 s, and the endless repeat of a page |
| `Throttle` and the lanes of `Requests` | What counts against the whole API, and who gets the rate | Any three failures, and releases before all else |
| `Http` | That a request ends when it is given up | The JDK's client |

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| What shows a release, if the baseline is a guess | The old baseline, or a power that has left the last setpoint and the last reading under load. | The old baseline alone: a house that has moved would keep it stale for the whole timer, or for good. A power outside all setpoints since the last rest: built first, and most houses lie among those of a moving target. Any power off the last setpoint: a battery at a limit, or on an earlier setpoint, would pass. |
| A restart | The journal's entry, with its times counted from the start. | No baseline for 10 s after each start: it does not cover a lost release, and costs a slow cloud six minutes. The wall clock for timers: a wrong one would end a load in the books. It is used only for budgets and waits. |
| What is an outage | Three first failures with no later request answered, one of them a reading's. | Three different requests: three offline batteries are that. Their trials of 4 s would take ten minutes to get past 150. |
| A batch that fails | Halve it. Batteries that have failed alone go in batches that double while they succeed. | One by one: one bad id in 1,000 costs 1,000 requests, or 20 s of the example's rate, where halving takes about 20. |
| A long `Retry-After` for one battery | That battery waits for all of it. All keep a wait of up to a minute. After a longer one, another request tries in 5 s. | Only that battery: HTTP does not say whom a limit is for, and most are for the client and a minute long. All of it for all: an hour with no release. A minute for all: built first, and 24 kW went on for that minute. |
| The client | Apache's asynchronous one, with one request on a connection at a time. | The JDK's: it sets no `SO_LINGER`. Sharing a connection of HTTP/2: bytes that are written cannot be taken back without resetting all its requests. Apache's blocking one was tried first: it has only HTTP/1.1, so the sweep's mock, which has only HTTP/2, was never reached. |

## What is left

- With `${offset}` and a guessed baseline, no reading tells a load from the house. A power off the baseline then counts after three releases that the API took.
- A write that the API applies over 30 s late, after the readings have shown the release, becomes the baseline.
- A battery with no timer that has left the table, and that the API no longer shows, is released every 30 s for good, and its unit goes on reporting.
