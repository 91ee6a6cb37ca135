# I52: Known limits and leads of clients, identities and sites

Found by: a reading of the documents of 0.6.0 (K), and the testers of clients, site agents and libraries.

## Known limits

| | What | Verdict |
| --- | --- | --- |
| K15 | A starting node that hears no peer gives its health and bare warnings to a revoked identity | No fix is possible. On its disk a revoked operator and a sound one look the same, and the sound one must be warned. A peer that has lost its list does not end the wait. `SharedRevocationTest` holds that nothing else is given. See [I13](I13-forgotten-revocation.md). |
| K51 | SunSpec: the house, losses and a frozen register | No wrong claim: each is within the stated doubt, by `UnseenChangeTest`, `HybridTest` and `StillRegisterTest`. |
| K51 | A unit with a command gap and a register without noise loses a steady load | No fix is possible: it reads as a frozen one does, and may not be nudged ([S8c](S8c-nudges-within-a-gap.md)). `StillRegisterTest.soItLosesASteadyLoadAndSaysSo`. |
| K51 | An agent is killed within 100 ms of another client's change of the revert timer | No fix is possible: that client could as well change it after the kill. `SetpointEndsTest.theLookThatSeesAChangedTimerEndsIt`. |
| K65 | An operator can confirm a guess of all owners in a segment of 0.4.0 | No fix is possible: see [I11](I11-flood-and-guess.md#the-guess). `OperatorsEvidenceTest` holds both sides. |
| K66 | Behind a polled cloud a fenced-out setpoint can be applied, and a hold need not end | No fix is possible: nothing of Tidewell runs past the maker's API. `AgentTest` holds the fence up to it. |
| K66 | Behind a shared broker any device can publish as any unit of its maker | Not without a signature on each report, which the protocol lacks: a bridge does not say who published. `SecureClusterTest` holds that it reaches no other maker's units. |
| K71 | An untrue `--own-control` or `meter_error_pct` gives a false `met` | No fix is possible: the readings equal those of a site where the word is true ([the argument](../decisions/second-source.md#a-habit-is-no-proof)). `UnseenChangeTest` holds what a rest finds. |
| K71 | With no site meter the default pays for the house | Fixed: [S17](S17-default-paid-for-the-house.md). |
| K72 | The IEC 104 page said that stuck requests can replace a setpoint | The sentence is gone, and `OrderOfTargetsTest` shows that they cannot. |

## Leads

| What | Verdict |
| --- | --- |
| A device authority's units fill the heap | Fixed: [I48](I48-limits-added-up-to-two-heaps.md). |
| They can use up the places and the share of other units | Not changed. Such an authority can make any unit, and so push it out by name. Rows in `identities.csv` confine it. |
| One maker's flood pushes out another's `Hello`s or relayed reports | Not reproduced. On three real nodes and a pool with two shards, a maker sent its largest `Hello`s to all, or its reports to two, with 0.1 s between packets. Another cloud joined in 0.2 s, and 15 of 15 targets were met. One run each. Large `Hello`s now take turns all the same. By reading, a flood can still keep a node from looking up names on other nodes, and the client then asks a node that the `Welcome` lists. |
| A lost or cut `identities.csv` | Fixed: [I21](I21-one-wrong-file.md) and [I49](I49-lost-table-with-no-finding.md). |
| A fresh listener misses notices | Fixed: [I50](I50-fresh-listener-missed-notices.md). |
| A limit shows as -1 | Fixed: [I51](I51-huge-limit-shown-negative.md). |
| An authority's new key cannot revoke what its old key signed | By design: [I19](I19-serial-of-another-authority.md). An admin can post it. |
| An Ed25519 or P-521 key that was certified by hand with the cluster's own key, or a client with only X448, is refused on MQTT | Not changed, and not run again. The native TLS has none of them, and `tidewell pki` makes no such key. Beside another authority the node uses the JDK's. |
| Point 202 was on just after a resume | Seen once by its tester, and not in two more tries. Not tried again. |
| Model 124 has no test for a lost grid | Fixed: [S27](S27-island-counted-as-delivery.md). |
| DC rates pass an import limit | Fixed: [S29](S29-dc-rates-passed-a-limit.md). |
| Two brokers with one host name push each other out | The manual's bridge now has a `remote_clientid`. |
| A site that imports more than its export limit offers no discharge at first | It must not, while the meter's sign is unknown. The manual now says so. |
| A lone unit charges as its target falls to zero | Fixed in the planner: P35. |
| Two inverters on one meter each count the whole export | Not reproduced, in two scenes with real agents and a node: 25.7 Wh were billed for 25.6, and 43.1 for 43.0. No target was proved. |
| A heater on surplus ratchets the battery up | Reproduced, and open: [S32](S32-a-heater-on-surplus.md). |
| A GEN24 with both generations of models is steered by 704, and the agent leaves a short revert timer behind | Not changed. The first needs hardware to judge. The second is what ends a setpoint whose release was lost, and the agent must be the only client. |
| A Modbus outage of 3 s made a sound unit `meter_wrong` for a minute | Reproduced with a real agent and node. It got no load for the rest of the run, no `met` was false, and the pay was within its bounds. The manual allows it. |
