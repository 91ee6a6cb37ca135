# M150: Units of a pool at rest held records a minute after all faults

Found by: one drill of 120,000 units on busy nodes, whose logs are gone. When its 60 s were up, units held 1,566 records, and 191 rows lacked their delivery.
Those shown were of one pool of 3,273 units, and of its last epoch.

**Cause.** No record was stuck. They were new.

1. A successor's first plan was a whole one, also in a pool at rest. It gave nearly every unit a zero, under the last epoch. In a drill, a takeover 40 s into a rest commanded 1,495 units of 1,500.
2. Each such command leaves a record when its hold ends. The unit's next report hands it in, and the one after gets the receipt. At a slow pace that is up to 30 s.
3. From a minute after a fault, the catalog spreads coordinators, one every 10 s and the largest gain first.

So if the last records were not in before the spreading began, some pool had young records until it ended. That fits one pool, its last epoch, a record on about half of its units, and most of them stored already.
It is not shown that this is what that run met.

**Rule.** A successor that finds its log at rest, with no unit loaded, sends only the last zeros that are owed.
A shard's followers also took those for still owed, since a shard's holds are cut by its grant and not by its window.

**Cost.** None in delivery. A successor that got its state from a snapshot knows of no last zero that is owed, so that fall is modelled.

**Test.** `LastZeroTest.aSuccessorCommandsNoUnitOfAPoolAtRest`, with one log and with shards.

**Ruled out.** By reading: the simulator's links and slots after a cut, a link's allowance in the inbox, the budget of records, and `RecordsUnderWay`. Each recovers with the next report.
Three drills of 4,000 to 5,000 units had a cut from peers and clients, and all drained. In one, 24 pools came to rest 1.5 s apart, so that the cut met every stage of a wind-down.
Two more were to have the spreading begin during the wait for records. It did not begin in time, so the failed promise itself was not seen again.
