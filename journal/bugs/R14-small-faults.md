# R14: Planned owners, a pool named `lock`, and revocations

Found by: the outside review of 0.4.0.

**How it showed.** A second `restore` failed on a unit whose owner was to be cleared later. `units list` gave a future owner as today's. A pool named `lock`
stopped `backup`. After a restore, an older `crl.pem` revived what it lacked.

**Cause.** Units went back in as a table of edits. The listing had no `owner_from`. The lock was a file beside the pools' folders. `revoked.txt` went with the data folders.

**Fix.** A restore stores rows, and skips a pool that has them. The listing has `former_owner` and `owner_from` while a change is to come. The lock is in `.lock/`.
A backup keeps the revoked serial numbers, and a restore gives them to every node first.

An older agent's records were also thought to go to the wrong unit. No such case was found: a restored pool believes a slot only on evidence that an agent
in its old slot cannot give, as `RestoredSlotsTest` shows. The manual's warning was older than that rule.

**Test.** `BackupTest.allThatTheDeskWasToldComesBack`, `FleetDeskTest.aListingKeepsAChangeOfOwnerThatIsStillToCome`, `RevocationTest.aRestoreRevivesNobodyThoughTheListIsOld`.

**Cost.** `units list` has two more columns, at its end.
