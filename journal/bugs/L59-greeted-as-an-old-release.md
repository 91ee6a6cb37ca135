# L59: Nodes that started together took each other for another release

Found by: a tester of other fixes, and a run at the limits, on real processes.

**Showed.** A node logged that a peer of its own build "speaks version 1 of the peer protocol". That is a critical finding for 5 s.

**Cause.** At a first start, a node greeted as 0.5.0 whenever its own greeting had no answer. The peer could open its port between the two.

**Fix.** It does so only where a connection was made and then closed.

**Test.** `ReleaseSurveyTest`.

**Cost.** None.
