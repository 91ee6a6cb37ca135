# The history of alarms

An alarm lived in memory. Six seconds after a shortfall nothing showed that it had happened, and nobody could say that they had seen one. None of these options was measured.

| where it is kept | against |
| --- | --- |
| In the catalog | One list for the cluster, and incidents for free. But it is not sealed, and an outage of 1,000 pools would queue behind the desk, or be lost with the catalog's majority |
| In a file on each node | Nodes would disagree, and a lost disk would lose acknowledgements |
| Worked out from the notices | They have no identity and no end, and most are doubts that needed nobody |
| **In each pool's log, and sealed beside its changes** | Nothing is logged while a pool has no coordinator, and an acknowledgement of an incident is many writes |

The changes already name people, are hashed, and are withheld from an operator's export. So the events ride in the same frame, and `verify`, backups and restores needed no new case.
They enter the log as a step of the ledger, which the coordinator is asked for once a second anyway. Dispatch is not touched, and a pool with no alarm pays one read of a field.
A listener on the alarm would have been exact, but a doubt comes to count by time alone, so it needed a timer too. A look each second then missed short peaks, and logged an alarm of 0 kW that was "over by the estimate". So the episode keeps its largest amount.

The last 16 alarms are replicated state. A successor goes on from them, and a list of the whole cluster reads no segment: a day of 1,000 pools has 288,000.

## Incidents

| option | against |
| --- | --- |
| One node names incidents, and logs the name in each pool | It needs a leader of its own, which a lost site can take away |
| All alarms that overlap in time | A pool that falls short for a new reason would pass for acknowledged |
| **Worked out on each request, from each alarm's origin and start** | An incident's name changes if an origin is found late. So any of its alarms' names will do |

An acknowledgement notes whether the incident was critical, so that one of a warning does not cover what follows.

`alarms.csv` has a row for each event and not for each alarm. A row for each alarm would need every later segment, since an acknowledgement can come at any time, and would change after it was sealed.

## With no coordinator

At first only a successor's own alarm was logged. So the gravest incident, a lost majority, was missing whenever a node that had restarted won the election.

| option | against |
| --- | --- |
| Each node hands in the alarm that it raised | A node that was only cut off raises the same one. And if all were down, none did |
| **The log shows it: a loaded revision, 15 s of nothing, and then another token** | It is found only with the next revision, and does not know which nodes were lost |

## Left out

A silent operator and an order are not in the history, since the notices and the changes have them. Nor is a time with no coordinator in which the pool had no load and no survivor went on to lead.
