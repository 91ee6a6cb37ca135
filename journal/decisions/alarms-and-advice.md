# What needs a person, and what is advice

In 360 samples of a healthy `tidewell local`, the dashboard never said that no pool needs attention. At full size `status` warned of nearly every pool.
I measured it again: 2,000 units of real hardware on three nodes, steady targets of 15 to 30% of what was sold, and one look a second after 20 s.

| | looks | quiet |
| --- | --- | --- |
| Before | 166 | 0 |
| The same looks, if reserve, charge and untested units are advice | 166 | 121 (73%) |
| With the rule for doubts too, on the new fleet of `local` | 600 | 593 (98.8%) |
| Those looks without the rule for doubts | 600 | 586 (97.7%) |

So advice is most of the gain, and the fleet most of the rest. The old fleet had pools of 42 to 410 units, whose bands were as small as 0.9 kW. Its two smallest pools had four of its six alarms.
The rule for doubts gains least here. It matters with a thousand pools, where some unit has always just dropped out.

## Where the judgement lives

| option | against |
| --- | --- |
| The coordinator raises fewer alarms | The alarm drives the operator's stream and IEC 104, which must not change. A doubt is also true, and the operator is owed it |
| Each reader filters the conditions | That was the state of things. The status, the page and the alert rules each had a list, and no two agreed |
| **One function of a pool's status, `Attention`** | A follower judges for itself, so it can differ from the coordinator for a second |

It runs when a status is read, and costs an idle pool nothing.

## When a doubt counts

| option | against |
| --- | --- |
| Never | A pool that the meters put far off would be quiet until the estimate was sure |
| By the alarm's size | A dropout's size is its whole load, and one 200 kW unit is many bands of a small pool |
| By time alone | A maker's outage would show after 20 s |
| **By time, or by the estimate and the meters together, or in a maker's outage** | Three rules. Under moving targets the meters trail, so a large dropout can still show |

My first guess was one band. Three of the smallest pools' four alarms were for under 1.4 bands by the estimate, and passed by themselves, so it is two. I did not compare them with the simulator's truth. Once an alarm has counted it does so until it ends, since its amount drops to zero between looks.
A shortfall is never held back: a target of 9,000 kW for a pool of 1,071 kW showed at the next look, under a second later.

## The fleet of `local`

It sold a 2.4th of its nameplate. By the planner's own figures its pools reached 0.18 to 1.5 times that by the deadline, and the small ones least: they had few commercial units or none.
Asking the cluster what to sell would have made the README's numbers differ from start to start. So the pools are now equal, of about 500 units, and sell a 4.5th. `untested` stays as advice under targets of one sign, which is true.

## Power on the page

It is always kW, as in the commands and the record. A unit chosen for each page would have shown a small pool's shortfall as 0.004 MW, or changed as the fleet grew.
