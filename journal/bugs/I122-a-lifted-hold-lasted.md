# I122: A lifted hold locked an operator out for good

**Showed.** An authority suspended a certificate with `certificateHold`, and its next list lifted that. The node went on refusing it, also after a restart. A delta list's `removeFromCRL` even revoked a sound certificate.

**Cause.** A list was read as serial numbers alone, and each was kept for ever.

**Rule.** Reasons and list numbers are read (`Lists`). Holds are kept apart, for each authority and issuing distribution point, with the number of the list that had them. A higher number replaces them and a lower one changes nothing, so files, disks and peers can be merged in any order.
A delta list is applied to its base as in section 5.2.4 of RFC 5280, and is refused by name without it. So is an indirect list, whose numbers were taken for its signer's own.

**Cost.** `revoked.txt` has version 3. A hold that 0.7.0 stored is a number like any other, and stays: that certificate needs a successor. A backup keeps no holds, so after a restore they come from `crl.pem` alone.

**Test.** `OperatorsAuthorityTest`, `LongRevocationListTest`, `RevokedSerialsTest`.
