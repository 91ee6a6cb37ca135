# M10b: A target was requested for longer than it was kept

**Showed.** In an audit, all nodes restarted under a standing target, and `keep_target_ms` was then lowered. The statement went on counting the target as requested and short, until the next or for the old time.

**Cause.** `Requests` learnt of new settings only from a revision, and a target whose age is lost gets none. A change of settings has no time in the log.

**Fix.** The pool's `operator_silent` has one, and is what ends the target for the dispatcher too. It now ends a request whose revisions have stopped.

**Test.** `SettingsOfTheirTimeTest.aTargetThatIsNotFollowed*`.

**Open.** If `keep_target_ms` is raised in that state, the request still ends by the old value. A late notice cannot lengthen it, since an outage makes one late too. That needs the time of a change in the log. Pay is not affected.
