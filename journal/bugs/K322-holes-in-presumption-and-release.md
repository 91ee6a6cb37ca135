# K322: Four holes in what is presumed of slow units, and in an agent's word

**Found.** A tester of the fixes of [K319](K319-a-move-stranded-its-units.md) and [K320](K320-a-split-presumed-uninstalled-units.md), and seed 4,000,000,019 of the node world.

| showed | cause | fix |
| --- | --- | --- |
| Moved slow units whose release had failed gave 30 kW for 15, with `met`. | The agent's word counted before a reading could belie it. | While readings come, only they count. |
| A restart just after the agent had left stranded its move. | The word counted only 20 s later, and is in no row. An agent that hands in records may also state `never`. | `withdrawn` with no reading counts at once, and lengthens no time. |
| Making units slow that had never connected took a pool from 60 kW to 0. | Their ratings were presumed, as for any unit that was quick. | A unit with a timer and no row had no load. |
| A restart during a handover left a pool at 20 of 60 kW. | The new parent could not say that such units had no load. | A log that has inherited nothing goes by its lack of a row. |

**Test.** `AgentsThatLeaveTest` and `LoadOfALostLogTest`.

**Cost.** A proof that reaches back before a `withdrawn` report no longer allows for that load. An agent that stops in order and never comes back to the old pool still has its word lost by a restart within 20 s and its delay.
