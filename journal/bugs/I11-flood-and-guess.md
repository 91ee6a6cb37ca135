# I11: A flood got no reason, and an operator could confirm a guess of the owners

Found by: the outside review of 0.4.0.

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

**No fix is possible for older segments**, short of weakening what an export proves. `OperatorsEvidenceTest.norOneOfTheOwners...` shows the guess.

1. A checkpoint that the operator keeps fixes each link, and with it the root over the leaves.
2. The owners are the only part of that root which the export lacks, apart from the salt. So whoever has the salt can test a guess.
3. The salt is in `Contents`, beside the revisions and `rows_hash`. To check any row against the chain, the operator must hash all of `Contents`.

| way out | why not |
| --- | --- |
| Seal them again with a secret | Every checkpoint and proof that was handed out would fail, just as after a forgery |
| Withhold the root | A guess gives the root, and so the link's hash, which the checkpoint has |
| Withhold the salt, and sign the rest | The rows would rest on today's word of the party that is being checked |
| Give SHA-256's inner state in place of the salt | It stands for a whole block of 64 bytes, half of it the pool's settings. Nothing would bind those, nor where they end |
| Prove the hash in zero knowledge | Sound in theory. The check would need a proof system, in place of SHA-256 alone |

None of these takes the salt back from an export that was already made. The guess must be right for every unit of the segment at once.
