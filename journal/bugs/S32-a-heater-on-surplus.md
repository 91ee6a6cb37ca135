# S32: A heater on surplus ratchets the battery up (open)

Found by: a tester of the site agents, as a lead, and then with a real agent and node.

**Showed.** On a target of 1 kW the battery gave up to 4.1 kW more than it would have. 2 of 28 targets were falsely `met`, and 5 Wh were billed for a true 49.

**Cause.** The heater takes up what the load exports. The agent takes that for the house, which the battery would have served anyway, and so raises its baseline.

**Not tried.** Under load the readings equal those of a house that draws more by itself. Only a rest shows that the heater goes off again. An agent could remember that, and then doubt its site's house.

**Test.** `SurplusHeaterTest` is expected to fail.
