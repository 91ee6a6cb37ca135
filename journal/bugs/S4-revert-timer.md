# S4: A setpoint outlived a dead `tidewell sunspec`, or ended early

Found by: the outside review of 0.4.0.

**Showed.** After another client or the inverter changed the revert timer, the setpoint stayed for half a second in which not even SIGTERM could release it. An inverter that counted its own 300 s was taken as fit. A long hold after a short one ended with the short one's timer.

**Cause.** The poll that saw the change only disconnected, and a release needed a fit device. `WSetRvrtRem` was never read. The timer was written after the setpoint, which alone may restart it.

**Fix.** The look that sees it releases the inverter, and the timer is 10 s from then on. A release finds the device again if it must. A remaining time over 10 s withdraws the unit for an hour. After a change of timer the setpoint is written again: writing the timer first would put a write between the deadline's check and the setpoint.

**Test.** `SetpointEndsTest`, which also fails each call to the bus in turn.

**Left.** An agent that is killed within the 100 ms between such a change and its next look, and an inverter that counts its own time and does not show it. The second is a bench check in `sites.md`.

**Cost.** One more write when the hold's whole seconds change.
