# The control room's orders

A trial as a new user found no way to stop a pool or to follow a setpoint that comes by telephone.

| where an order lives | against |
| --- | --- |
| A setting in the catalog | A stop would need the catalog's majority too, and take a second or two. Backups and authors would have come free |
| A client that sends targets in the operator's place | It dies with its machine, and cannot keep the operator out |
| **An epoch in the pool's log** | A restore must fetch it from the last sealed revision |

| how it is ordered | against |
| --- | --- |
| It takes a `seq` and leaps, like an IEC 104 setpoint | That keeps out every stuck request. But each stop would lock out a client that counts on, or numbers by the clock, until it renumbers |
| **It names the order before it, and takes no `seq`** | A target that is stuck outside the nodes through a whole order is taken afterwards. It is still the operator's newest |

A manual target is given anew in each period, from the tick that the coordinator has anyway. So the judge, the statements and the restart rule needed no case of their own.
One long epoch would have been cheaper, but its age is lost in a restart, and the planner winds down by the pool's keep.
A stop is a target of zero that has run out already. A standing zero would have gone on with test loads and with log entries.
At first the planner wound it down as usual. In 2 of some 900 seeds of the node world units still pulled against each other 20 s later, so every setpoint under a stop is now zero. Quick units then no longer make up for slow ones.

Refused targets are not logged, so a statement cannot say what a stop left undelivered. It gives `stopped_s`. A stopped pool logs nothing, so past the record's end that is empty: zero would be wrong for yesterday, and 900 for tomorrow. None of these options was measured.
