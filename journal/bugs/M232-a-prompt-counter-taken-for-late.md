# M232: Two false bounds where a meter that samples made a prompt counter seem late

The node world found both. Its late meters show a sample each second, and its counters are exact. Both fixes only widen bounds, and each seed passes with its own on the commit that showed it.

| seed | what happened | fix | test |
| --- | --- | --- | --- |
| 1000000047 | A load of 571 W stood for 154 ms, and was shown for a second. The agent took its counter for late, and mended the difference in the next 12 s of records. It had stated that doubt in one record, which reaches only backward, and the unit had just been sold. The buyer gave 0.54 Wh, and the low bound was 0.73. | What a correction adds beyond a tenth of the readings is in doubt in the record that has it. | `SampledLoadsTest.whatIsMendedLaterIsInDoubtWhereItIsCounted` |
| 1009120067 | Two counters were dated 0.8 s late. Their holds ran out as other units reversed, so 8.8 kJ were drawn on the wrong side of the pool's turn. It gave 29.6 Wh downward, and the low bound was 30.0. | The end of a hold that is dated back may have come later by that time, up to a second. | `MisdatedFallTest` |

Doubting corrections that take away too widened late counters' bounds from 23.7 to 25.9%, past their limit. What they take back is in doubt already.

A new course of `CountedEnergyTest` then showed the same for a unit of 165 kW behind a counter of 10 Wh. Its corrections added 4% in each direction, where 3% were in doubt, and its truth lay 5 Wh under a low bound of 1,995. Behind such a counter, all that a correction adds beyond 3% is now in doubt. That pool's owners have 21% in place of 19.

**Not done.** A commanded step of such a unit keeps its calibrated margin, which bears on energy only near zero. Doubting each one in full should widen the bounds of all pools that sum readings to several percent, as for agents that state no lead.
