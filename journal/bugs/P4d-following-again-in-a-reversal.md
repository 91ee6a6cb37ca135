# P4d: Units that follow again during a reversal overshoot (partly open)

Found by: a developer who tried to break fixes that others had made.

**Showed.** 40% of 300 ideal units ignore their setpoints for 4 s, from up to 2 s before the target goes from 80% to -50% of what was sold. In 11 of 12 runs power overshot by over 3%, and by up to 14%. It did so before the fix of [P4b](P4b-units-that-follow-again.md) too.

**Cause.** The units fell short only in the old direction, so they have no ceiling in the new one and are loaded. In the run that was traced, they were then taken for slow, and setpoints summed to a quarter more than the target to make up for that.
When they followed again they did so at their true speed. `StandingOrders` adds nothing, since the forecast already has them following.

**Fix.** No response is learned from a unit with a prompt meter that has a ceiling in either direction, or has just lost power. Now 3 of 24 such runs overshoot by over 3%, and the worst by 6%. They also miss 1.5 targets each, where they missed 2.5.

**Test.** `CloudOutageOvershootTest.unitsThatFollowAgainDuringAReversalDoNotCarryThePoolPastIt`.

Units with late meters go on learning, since their ceilings are often false. The case was not run with them.

**Tried.** Counting standing orders in the direction of the new target ([P1d](P1d-standing-orders-in-a-fall.md)) left 13%.

**Cost.** A unit with a lasting ceiling one way keeps the response that it had, until that ceiling is lifted.

**Still open.** Those three runs begin to ignore at most 0.3 s before the reversal, probably too late to be seen to fall short (`norIfTheyStoppedJustBeforeIt`, expected to fail).
Where they begin 0.9 s before it, 25 of 1,200 seeds overshoot by over 3% at 78ab19c2, and 30 did at 5d42f7e7. But the worst two now do so by 13 and 20% (seeds 372 and 841), where the worst was 9%. That is not traced.
