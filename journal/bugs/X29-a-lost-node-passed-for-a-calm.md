# X29: The loss of a node passed for a calm until it was replaced

Found by: seed 1000600090 of the overloaded nodes.

**Showed.** "A target stood in a calm", and the series had `unknown` for the second before its coordinator was lost for good. The manual says that it has.

**Cause.** The checker's. It noted that fault only when the node had been replaced, and the series was read before that.

**Fix.** The moment of the loss is noted at once. The end of a run is judged as it was.

**Test.** That seed, on the code that it was found on.

## So did a planned move

**Showed.** In seed 18, `nodes replace` moved a pool's coordinator with no fault near, and two seconds were `unknown`. The manual allows that around any change of coordinator.

**Fix.** In a calm, a second may be `unknown` only if the record shows it between one coordinator's last revision and another's first, and that one within 6 s.
