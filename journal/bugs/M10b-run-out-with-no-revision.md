# M10b: A target was requested for longer than it was kept, or for less

Found by: the audit.

**Showed.** In an audit, all nodes restarted under a standing target, and `keep_target_ms` was then lowered. The statement went on counting the target as requested and short, until the next or for the old time. A raise was missed alike.

**Cause.** `Requests` learnt of new settings only from a revision, and a target whose age is lost gets none. A change of settings had no time.

**Fix.** The catalog notes when `keep_target_ms` changed, in the settings themselves, so every later segment has it. A change moves the end of a request that had not ended by then ([M10c](M10c-keep-and-wrong-clocks.md)).
`operator_silent` still ends one too, for changes that a node of 0.4.0 took.

**Tests.** `SettingsOfTheirTimeTest.aTargetThatIsNotFollowed*`, and `ScheduleDeskTest.theLatestChangesOfTheKeepHaveTheirTimes`.

**Tried.** The notice alone: a late one cannot lengthen a request, since an outage makes it late too.

**Cost.** The settings carry the last 16 changes, about 250 bytes.
