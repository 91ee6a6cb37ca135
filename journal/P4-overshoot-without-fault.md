# P4: Overshoot with no fault, and beyond the award

**Open.** Units that wake with a load overshoot a small target by up to 44%, and the real fleet a jump by up to 18%. With `limit_to_award`, reversals carry the real fleet up to 4.4% beyond the award.

**Cause.** The award is steered to as a target, and not as a limit. A kind that has not been seen to sleep gets full loads, which all come at once when it wakes. The jump is not traced. No fix has been tried.

**Test.** `OvershootWithoutFaultTest`, expected to fail. Which of its scenes show it shifts with any change to the planner, so each test has several.
