# R3d: One unit that the backup lacked kept its cloud's batches unheard

Found by: a developer who tried to break fixes that others had made.

**How it showed.** By reading, and then in a test of [R3c](R3c-hello-shed-after-a-restore.md). It has not been seen on real nodes.

**Cause.** The unit's name was in the shed part of a Hello, so it kept its old slot. No reminder can name it, since the pool does not know whose that slot was.
A batch has the lowest version of its reports, so all others in it were ignored too, for as long as the link lasted.

**Fix.** A link that has reported in old slots for a minute is closed, and the cloud then says Hello for all its units.

**Test.** `RestoredSlotsTest.aCloudThatNoWelcomeCanMendMustSayHelloAgainAfterAMinute`.

**Cost.** Those batches are unheard for that minute. A cloud that never gives up old slots loses its link once a minute.
