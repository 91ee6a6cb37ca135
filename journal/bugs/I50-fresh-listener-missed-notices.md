# I50: A listener that had never reconnected missed notices after a cut

Found by: a tester of the clients and connectors, as a lead.

**Showed.** One listener missed 7 notices that a resuming listener of the same node got.

**Cause.** A node that returns from a cut reads back from the log what was raised meanwhile. Only a listener that had sent `Last-Event-ID` got such notices, so that a fresh one would get no history.

**Fix.** A fresh one gets those that were raised from 10 s before it connected.

**Test.** `NoticeRouteTest.aFreshListenerGetsWhatWasRaisedInItsTimeAndIsReadBackLater`.
