# N200: A target that was given up was forgotten while it stood

Found by: seed 1005070105 of the node world, on 84d78b74.

**Showed.** A starved pool with a schedule refused a target, and [gave the one before it up](L64-starved-pool-drops-its-schedule.md). Its operator then fell silent, under a keep of 300 s.
Power stayed 13 kW off that target with no warning. After a restart of all, the series had a target of 0 kW that nobody had sent.

**Cause.** The record knew that such a target is still asked for. The judge, and the epoch that follows a restart, took it for one that had run out.
A target that is given up for a full record had one `short`, and then the same silence. And a keep that was raised after the end brought the request back in the record.

**Rule.** One question, `TargetInForce.isAsked`, says whether the operator still counts on a target. While it does, what is not followed has an alarm in each deadline, and each epoch keeps its value and its end.
The alarm is a `short` from 15 s after the ramp, when no hold can be left. Once the log shows that the keep has ended, a longer one changes nothing.

**Not done.** Taking the target up again once the node has room. Its operator has sent a newer one, so it is not what is wanted.

**Cost.** A starved pool with a schedule has these alarms too, for the rest of the keep.

**Tests.** Three cases of a given-up target in `SheddingTest`, and `FullRecordTest.aTargetThatIsGivenUpIsShortForAsLongAsItStands`.
