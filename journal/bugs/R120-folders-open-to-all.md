# R120: Every local user could read the signing keys

**Showed.** Under the usual umask a data folder had mode 755, and its files 644. They have the owners' names and each pool's private key. Backups and exports were as open.

**Cause.** Nothing set a mode.

**Rule.** Such a folder is made with 700, and one that all can read is closed when it is next used, since every folder of an earlier release is. One that was opened to a group alone is taken as meant.
One that all may write to is left, and warned of: `backup /tmp` as root must not close `/tmp`.

**Cost.** A job that read a backup or an export as another user needs a group.

**Test.** `PrivateFoldersTest`.
