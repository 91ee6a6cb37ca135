# X41: A coordinator that was held up gave one alarm two ids

Found by: the audit, on starved nodes (runs 11010, 11022, 13007 and 14001).

**Showed.** Followers streamed an `at_risk`, and ended it 0.2 s later for a `no_coordinator` with another id.

**Cause.** A coordinator streams its alarm only once a majority has echoed it, while followers stream it as it comes. If its own timer fired between the two, it dropped the proposed alarm and began another.

**Fix.** The timer's alarm takes the id of the proposed one.

**Test.** `OneAlarmForEachEpisodeTest.oneThatIsHeldUpBeforeItHearsTheEchoKeepsTheIdThatItsFollowersStream`.
