# S13: A site's limit was passed for a whole load

Found by: a tester of the site agents.

**Showed.** With a real agent and node, and a modelled home with an export limit of 1.5 kW. It gave 2.9 kW for 34 s as the sun rose under a small first load. It gave 3.6 kW for 37 s after a kettle had started with the first load.

**Cause.** Until the meter was believed, the limits went by its reading at the last rest. And one step taught its sign, which was not tried again before a rest.

**Fix.** Until two steps agree on the sign, the live reading counts against both limits, and passing one brings a rest. Steps under load check the sign, and one that contradicts it ends the belief.

**Cost.** Until then a house that draws more than the export limit brings a needless rest.

**Test.** `ConnectionTest.aMeterThatIsNotYetBelieved*`, `aStepOfTheHouseThatTeachesTheWrongSign*`.
