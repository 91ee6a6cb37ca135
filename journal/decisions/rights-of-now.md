# Rights are those of now, and fail closed

## Numbers without an issuer

0.6.0 stored revoked serial numbers alone, in data folders and backups, and an admin may still post one so.

| Option | Why, or why not |
| --- | --- |
| They are of the cluster's authority | An operator's revoked certificate would hold again under an older list. |
| They are of the authority whose list has them | An admin may have posted the same number for another, and an authority could revive a certificate by listing its number. |
| **They count for every authority, for good** | Done. Nothing lapses. An operator who joins later needs certificates with other numbers. |
| That, but one that a list explains at the upgrade counts only for the authorities of that day | Built first. A tester showed that it revives a certificate whose authority was out of `ca.pem` on that day. |

## An authority that the table does not name

| Option | Why, or why not |
| --- | --- |
| A lost table counts as a mistake | A start cannot tell that there was one, nor a cut one from one whose last row was removed. |
| It gives no role | Built first. It locked out the units of a maker's authority for devices, which would need a row each. |
| **Once named it stays confined, and before that it makes only units and makers** | Done. The memory is stored and shared like revocations, and ends when the authority leaves `ca.pem`. A backup does not keep it. |

## The cluster's next authority

| Option | Why, or why not |
| --- | --- |
| It has a name of the form that `tidewell pki` gives | Built first. Anybody can choose such a name. |
| The old authority signs it | A lost or stolen key is the usual reason for a new one. |
| A row in `identities.csv` | Rows go by name, and a name proves nothing. |
| **A file of its own in the node's folder holds both** | Done. It goes by key, and a lost file only narrows rights. |

## Beside a wrong file

What narrows rights is taken up: each list that verifies, a sound table, and an authority that has gone. A new authority waits, since the wrong file may be the one that restrains it.
The node's own authority never goes that way, so a `ca.pem` that was copied over by mistake does not part the cluster.
