# One division of limits, and one gate, for all of a log's planners

**Problem.** A log has a planner for its quick units, one for its slow ones, and two more during a test. The slow one had its own small copies of the rules for ratings, awards and limits, and each copy lacked something ([S305](../bugs/S305-a-share-grew-over-lasting-load.md) to [S308](../bugs/S308-slow-figures-ignored-limits.md)). No planner saw another's load.

| option | what it gives | why not |
| --- | --- | --- |
| A last pass that cuts setpoints, and nothing else | One place for every rule | A planner that is cut behind its back keeps asking the same area, and never moves the load elsewhere. A slow unit would be written anew at each cut. |
| Wait 14 s before a share rises, as between pools | No new state | A slow load lasts minutes, and one with no timer for good. |
| **Tell each planner what the others hold, divide by one class, and check every plan** | Steering knows its true room, and a slip shows | Chosen |

`Occupancy` is what some planners hold of each bound. `AreaAllotment` takes off what each other planner holds beyond its own share. Those excesses are not netted against a third planner's free room, since that one may load at any moment. `Quotas` is the former division for quick units, which slow units now use for areas and for the unfenced power.

The `Gate` then checks each plan against `InForce`. An assertion that stops the replica would stop each successor too, and turn a few kilowatts into an outage. So a setpoint beyond the ratings becomes a zero and is reported as a bug, which throws in every test and is a critical finding on a node. A rise past a share only waits.

## What failed

**Reporting a passed share as a bug too.** No existing test tripped it. A search over pools of 60 units with limits, kept setpoints and six random faults each did:

| the gate counts a quick unit that is heard with | runs that tripped it |
| --- | --- |
| all of `InForce`, which reaches back to its last reading | 27 of 60, one of them before any fault |
| its last setpoint | 26 of 150 |

All had inverters with a timer or none. The first row is the gate being more careful than the planner needs to be. By their times most of the second came as dead agents returned, or as a paused leader woke. They were not traced one by one. Waiting errs low, so the gate does that, and raises no finding that might be false.

**Reporting every setpoint beyond the ratings as a bug.** Ratings were cut to a tenth under load, beside three random faults. In 61 of about 100 runs the quick planner then had a setpoint beyond the new ones, which 0.8.0 sent. The gate stops those, and that is now its job and no finding. Which of the planner's paths made them was not traced. As many runs with a charge rating of 1 W never tripped it.

**Letting another planner's whole excess force load off.** After a restart, quick units count with their ratings until they are read. That would have released every slow unit beside them. Only load that cannot be taken off forces any off.

## What the gate does not check

- **The award.** The quick planner lets setpoints make up for units that have long given too little, so their sum may rightly pass the award while power does not. Each planner keeps the award itself, and `BoundsOfSetpointsTest` holds both to it.
- **The exact rating.** A setpoint counts from a baseline that wanders, and units with few writes keep theirs meanwhile. The gate has the bound that holds for any baseline.
- **A limit that has yet to begin,** and the last 46 s of an unseen load, in which planners count its fall.

`KeptLoads` still has its own division of the quick units' unfenced power.

## Found on the way

`Quotas` let a unit take up again any load that it might still be giving. With quick units that is over in seconds. A slow unit's may date from a higher limit, while its neighbours keep theirs. The quotas of all now sum to no more than the allotment.

## Cost

With no limit and no unfenced power, the gate reads one array entry for each command. Otherwise it reads every unit once for each plan, and a log with slow units or a test does so twice a second more.
