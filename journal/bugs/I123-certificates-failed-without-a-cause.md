# I123: Certificates failed, or were about to, with no word of why

| showed | cause | rule |
| --- | --- | --- |
| A subject with `unstructuredName` was "no name of a certificate". | The JDK lacks that keyword of OpenSSL's. | It and eleven more are known, and any other part can be written by its number. |
| A `serialNumber` in UTF-8 got 403. | The JDK prints rarer parts by their encoding, which a table cannot give. | Names are compared by decoded values, whatever their case and spacing. |
| A Brainpool authority's list was "from another authority". | The JDK's "Curve not supported" was taken for a wrong signature. | Each authority's key is tried, and the status gives the JDK's words. |
| A pool typed as `NORTH` got 403. | The table's pools were never looked up. | The status names those that do not exist. |
| Nothing warned before units' certificates ended, which `pki init --fleet` makes them do together. | `Expiries` left units out. | Each node counts its linked units that end within 30 days, and names the first. |

**Cost.** One signature check for each authority in a status, and a name and two times for each unit that is about to end.

**Test.** `OperatorsAuthorityTest`, `ForeignRowsTest`.
