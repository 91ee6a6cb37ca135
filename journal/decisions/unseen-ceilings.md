# A hybrid is sure only of power that it has been seen to give

A hybrid gives the lesser of its ceiling and its sun with its battery. The ceiling may be a limit on feeding in, which moves with the house, and no register has it.

| Option | Why, or why not |
| --- | --- |
| A rest that shows more sun puts the load before it in doubt | Built first, and kept. It takes back no `met`, and misses a sun that has gone again. |
| Rest more often | Each rest costs 7 s of delivery, and a false `met` needs only 4. |
| Doubt every load in the sun | Done where no site meter is believed. Elsewhere it would put most home batteries out of work by day. |
| Overshoot for a moment, to show room above the load | All units would do so together, with power that nobody asked for. |
| **Reach the setpoint, and then stay a little below it** | Done. A sun that rises then shows at once. One that was held down takes the room, so the AC power does not fall. |
| Remember the highest export for good | A limiter lets peaks through for seconds. A peak counts for 30 to 60 s. |

## What no agent can see

Say that a battery charges with 2 kW from 4 kW of sun, and somebody lowers the limit to the 2 kW that are left, by a way that no register shows.
Every reading is then the same as if the limit had stayed, but one site delivers 2 kW and the other nothing. Only giving up the charge tells them apart.
So an agent must doubt every charge in the sun, or be told that this does not happen. It is part of what `steady` and `none` say, like a cloud that steers the battery.

If that word is untrue, a charge finds out at its next rest, within five minutes, and a discharge within about a minute. `FeedInLimitTest.aLimitThatIsLoweredUnseenIsFoundInTime` holds both.

A discharge needs about 3 s to make a new peak and get below it. That peak may be the ceiling, so those seconds are in doubt, and a target that keeps rising is not proved. A hybrid that follows its house, and whose battery can take the inverter's whole rating, is taken to store any sun that its discharge hides. A sun of under 2% of the rating counts as none until the next rest.
