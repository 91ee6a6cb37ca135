# A revision that may be the last

**Problem.** Steering asks for more than the target, or sets quick units against slow ones, and takes that back with the next revision. Starved nodes often never send that one ([P28](../bugs/P28-unasked-power-of-starved-pools.md)), and over slow links it comes too late.

**The rule** is in `Restraint`. While nodes shed revisions, or the fence window is widened, the loads that may be in force sum to between zero and the target. No credit is given for a load against the target, since it may end first.
Steering is held to that sum. A last pass over the commands then makes sure of it, unit by unit:

1. A cut of a load that no report has confirmed is sent again.
2. No unit is given a load that another may still have.
3. What is still too much comes off loads that are in no forecast, then off all others by one share, and last by stopping units whose makers allow nothing else.

A load is a setpoint times the unit's learned gain, so a fleet of weak units can still reach its target.

| in the lab: runs with over 3% of unasked power, the worst of it, and delivery | before | with the rule |
| --- | --- | --- |
| starved, 120 real units, all nodes lost after a fall | 7 of 24, 6.2%, 84% | 0, 0.0%, 74% |
| starved, a sharp signal | 2 of 16, 5.4%, 81.9% | 0, 0.6%, 80.3% |
| starved, a smooth signal | 0 of 16, 0.0%, 99.1% | 0, 0.0%, 99.4% |
| 300 units, all commands 2 s late for 10 s | 3 of 24, 4.9%, 54.5% | 0, 1.8%, 54.2% |

These are the cases and seeds of `HarmlessAsTheLastTest`, and the last row's were used to choose among the options.

**Options that lost.**

| | why |
| --- | --- |
| The rule at all times | Two points of delivery on ten families of the gate, and 13 on a slow fleet. |
| Bounding the tiers' levels alone | A unit that rests before a reversal is in no level. Setpoints passed the target by 10% of what was sold, where they now do by 1.1. With all commands late, 3 of 24 runs were still over 3%. |
| Cutting prompt units by all that late ones may still have | No unasked power, but 40% delivered with all commands late. Each cut spent a command of the unit's budget, which left more units that could not be told. |
| Counting on each cut that was sent, without step 2 | 2 to 4 of those 24 runs were over 3%. |

**Splits and failovers.** A failover cannot be foreseen, so [a looser bound](a-bound-on-opposed-loads.md) holds at all times. It is tightest in a log that is being split, and no share is set against a lost shard.
