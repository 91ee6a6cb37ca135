# R8: `verify` passed altered and incomplete folders

Found by: the outside review of 0.4.0.

**How it showed.** An export without its manifest, a killed first backup, and a backup without a pool or half its units all passed.

**Cause.** `verify` looked only at the segments that it found.

**Fix.** `verify` and `restore` read a backup through `Backup`, by its list. Tables beside `evidence/` make a folder an export. An older backup's table must have each unit that its segments name.

**Test.** `WholeBackupTest`.

**Cost.** A backup of an earlier release cannot show that it has lost a whole pool, or units that no segment names.
