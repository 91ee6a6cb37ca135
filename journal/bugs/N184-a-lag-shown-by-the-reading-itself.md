# N184: A target was `met` by a load that had already ended

Found by: seed 112 of the node world, on 9521bf44.

**Showed.** A target of -8.8 kW was `met`, and power never passed -7.2.

**Cause.** One unit's meter was 1.15 s late, and the fleet table did not say so. The unit took -7.2 kW for half a second, and the proof still had that load 0.35 s after it had ended.
[N176](N176-fresh-seeds-with-false-bounds.md) allows for such a lag once the dead time seems over 0.5 s, but that was asked only before a reading was judged. This reading raised the dead time from 0.45 to 0.56 s, and its path went by the new one with no allowance.

**Rule.** The question is asked again after a reading that was far off its prediction while a load came and went. Both must exceed a tenth of the nameplate.

**Tried first.** Asking again after every reading mends it too. That acted seven times in this seed alone, mostly for a few hundred watts, and gave the run another course from 28 s on. The rule above acts once in this seed, at the faulty reading, and once in 92 seeds from 0 on.

**Left.** An unlisted lag that has so far taught a dead time under 0.5 s still gets no allowance.

**Test.** That seed, in `WholeNodeTest`. A change that shifts the seed leaves this without a test that fails.
