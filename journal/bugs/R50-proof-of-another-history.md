# R50: An owner's check passed a proof of another history (fixed)

Found by: a tester of the desk's tools, on real processes.

**Showed.** A lone node went back to an earlier copy of its data, and recorded other commands under the same epochs. `verify-proof.mjs` said `ok` for -5,633 W, where the kept checkpoint vouched for +5,623 W. A kept file with its `head` and `tree` overwritten passed too.

**Cause.** The script compared the two trees only if the checkpoints had as many segments. Otherwise it used only the key. `prove` seals anew by default, so on a running pool that was the usual case. The format's page told other checkers the same.

**Fix.** Every path must lead to the kept checkpoint's own tree, and that file's signature must hold. Any other proof fails, with what to ask for. `prove` takes the kept file as `--checkpoint`. The key no longer has to be the same, so a checkpoint from before a restore can be used after it.

A tester of the fix found an older fault beside it. The text `"0"` hashed like the number, but counted as a report, so a true proof could be made to show 0 W. Every cell must now be a whole number.

A proof could instead carry enough hashes to be tied to any earlier checkpoint. That takes one for each segment that the pool ever sealed.

**Cost.** Whoever made a proof against a new checkpoint, and checked it by an older one, must now give `--checkpoint`.

**Test.** `AuditTest.aProofPassesOnlyByTheCheckpointThatItWasMadeAgainst`. The older test of the script had checked a proof by an earlier checkpoint, which is this bug. It now keeps the checkpoint of its proof.
