# X24: An owner's energy can lie outside its bounds (partly open)

Found by: the node world, once it judged owners.

**Showed.** In half of all seeds an owner gave up to 1% more than its `_high`, both up and down. [That is mended](M38-the-fall-into-a-test.md).
In five seeds of 374 since then, an owner's `_low` is above the truth, by up to 0.4 Wh. One had 6.455 Wh for a true 6.274.

**Cause.** Not traced. Of five such units that were looked at, four were in a prequalification test. The world counts a fall into a test as the test's from its first command on, so the checker may be what is wrong. A first guess, that these units had moved, was wrong.

**Test.** None is marked, since any change of the product moves it to other seeds. A run counts "owners whose energy was outside its bounds". Any seed fails if an owner's up less down is off by more than a second of its unit's power. That allowance goes with the fix.
