# S27: An inverter with model 124 delivered to a grid that it had lost

Found by: a tester of the site agents, as a lead.

**Showed.** With a real agent and node. An inverter in backup mode fed its house, and 9 targets were falsely `met`.

**Cause.** Only model 701's state of connection was read.

**Fix.** A unit is withdrawn while model 122's `ECPConn` says that it is disconnected and it gives power. One that gives none is not, since it may only sleep. No hardware has confirmed either.

**Test.** `WindowControlsTest.oneThatFeedsItsHouseWithoutTheGridIsWithdrawn`.
