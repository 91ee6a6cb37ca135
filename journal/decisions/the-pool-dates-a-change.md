# A change counts from when the pool's log takes it

**Problem.** The catalog dated a sale or a new `keep_target_ms` by the clock of the node that took the request, and the pool learned of it later.
If the pool was cut off meanwhile, [the listing named the buyer and the record the seller](../bugs/L19-confirmed-and-not-followed.md). When it did get the sale, rows that were not yet sealed changed hands, and sealed ones did not.
A wrong clock [misdated a keep](../bugs/M10c-keep-and-wrong-clocks.md), and so `requested_*`. Two logs each held one fact.

**Rule.** The catalog asks, and the pool's log decides. Its coordinator dates each step of an enrolment, by the clock that dates its revisions.

| change | what the pool does |
| --- | --- |
| Owner | It keeps its own history up to that time, and takes the catalog's from then on (`Owners.spliced`). That also covers a planned sale that is called off too late. |
| Keep | It adds the change to its settings with that time. The catalog no longer does. |
| Sign, address | It refuses a target that was read by any other than its log's, and no longer only by an earlier one. |

Replicas report those times in their polls. The catalog lists the change as `pending` until it has noted the time (`Dating`), and confirms it only then.

| option | verdict |
| --- | --- |
| Store a change only if the pool has it, as the marked test demanded | Impossible: one of two logs has it first, and the link can fail between. The test now demands `pending`, and then the pool's time. |
| Give the buyer the rows since the request | Sealed rows cannot change. |
| Write the pool's time over the asked one in the catalog | A repeat that was dated before it would look like a change to a planned sale, and be refused. So it stands beside it. |
| Read the time from the pool at each listing | No copy, but a listing would need every shard. |
| One time for a whole version | A sale of over 10,000 units takes several entries, and the later ones would reach back. Each step has its own. |

**Cost.** A sale makes one more version of the catalog, one more pass over its pool's units, and one more small entry in the pool's log. It is confirmed about one step of the catalog later.
Targets can be refused for a moment on either side of a change of sign or address.

**Left.** A log remembers the times of its last 64 such steps. If the catalog hears none of more than that, it can list a later time than the record has.
`units list` keeps its columns, so that it can be applied again, and only counts pending sales on standard error.
