# I11: A flood got no reason, and an operator could confirm a guess of the owners

## The flood

**How it showed.** A client that sent 5,000 packets at once read its DISCONNECT once in 40 tries. With TLS, the thread of paho 1.6 died.

**Cause.** The node closed with input unread, so the kernel sent a reset right behind the reason.

**Fix.** After a DISCONNECT or a refusal the node closes only its own side, and discards input until the client closes, for 2 s at most (`Farewell`). The pools forget the link at once.

**Test.** `MqttServerTest.aClientThatIsStillWritingCanReadWhyItWasClosed`.

**Cost.** Such a connection keeps its place for up to 2 s.

## The guess

**Cause.** A leaf hashes the owner's name with a salt that is in the operator's export.

**Fix.** The salts of a block that names an owner take in a secret, which is withheld with the names. A proof already gives its unit's salt, so proofs and their verifiers stay as they are.

**Test.** `OperatorsEvidenceTest.itCannotConfirmARightGuessOfTheOwners`.

**Cost.** Every segment that names an owner is of format 4 once all replicas of its log are upgraded, and 0.4.0 cannot read it.

**Open.** Older segments still confirm a guess. Their hashes cannot change, since checkpoints have signed them, and the operator needs their salts to check its rows. `OperatorsEvidenceTest.norOneOfTheOwners...` shows it.
