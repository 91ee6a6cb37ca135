# I49: A lost `identities.csv` locked an operator out, with no finding

Found by: a tester of the fix of [I21](I21-one-wrong-file.md).

**Showed.** With the file deleted, its identities were refused, and the status had no word of TLS.

**Cause.** The file is optional, so its absence was no mistake.

**Fix.** The status warns while it is missing and an authority is confined to its rows.

**Test.** `ChangedRightsTest.norDoNodesThatHaveAllLostTheTable`.
