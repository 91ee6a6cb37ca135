# N6c: A target that had run out on arrival was answered `accepted`

Found by: a tester of the core.

**Showed.** With `deadline_ms` at 30 s and the default keep of 10 s, a target with an `age_ms` of 15 s was `accepted`, with no `outdated`. Power twitched to a quarter of it, and was back at zero in 2 s.

**Cause.** A target's age was held against the deadline alone, which can be longer than it is kept.

**Fix.** One that is as old as `keep_target_ms` is refused, like one that is too old for its deadline.

**Test.** `ManyOpenTargetsTest.aTargetThatHasRunOutOnArrivalIsRefused`.

**Cost.** None was seen.
