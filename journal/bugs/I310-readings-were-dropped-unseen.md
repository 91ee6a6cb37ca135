# I310: Readings were dropped with no word in the log

Found by: the sweep of 0.8.0.

**Showed.** A time that ended in `+0000`, or `online: 1`, left all units silent. A time an hour ahead counted as fresh.

**Cause.** What could not be read counted as an offline battery, and an unreadable `withdrawn` as false.

**Fix.** Usual spellings are read. Any field that is missing or unreadable is logged by its key, and a time over 15 minutes ahead is refused.

**Test.** `HttpApiTest.usualSpellingsAreReadAndAnyOtherIsLogged`.

**Cost.** An item whose `withdrawn` cannot be read is no reading.
