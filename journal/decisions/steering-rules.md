# What each steering rule is worth

## The problem

Steering had gained a rule for each fault that was found, and nothing said whether an older rule was still needed. Only two could be switched off, each by a switch of its own
(`Substitution` and `keepsReserve`), and those passed through five constructors.

## Leaving a rule out

| option | verdict |
| --- | --- |
| A patch or a mutant for each rule | It needs a build for each, and goes stale with the next edit. |
| A system property, or constants that can be set | A node could be started with it, and runs in one process could not differ. |
| An object for each rule, and a list of those | The rules act at different places, as a margin, a cost, a bound or a hold. A common interface would have been a rewrite. |
| **An enum, and a set of it in the survey** | Chosen. Every rule already has the survey, and asks it in one line. `ArchitectureTest` lets only the lab make such a planner. |

Both old switches became entries of `SteeringRule`.
