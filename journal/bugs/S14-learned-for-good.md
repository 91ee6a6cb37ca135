# S14: What an agent had once seen of its site was believed for good

Found by: a tester of the site agents.

**Showed.** With a real agent and node, and a modelled home. A battery had taken 4 kW at 94%, and took only 2.1 kW at 96%: 30.2 Wh were billed for a true 8.3.
A house that stepped 1.5 s before a load put all of that load 280 W off, with 12 of 28 targets falsely `met`.

**Cause.** A power that was followed once counted at any charge and age. The last reading near zero was taken for the meter's zero, and "near" grew with the battery's rating.

**Fix.** Followed powers age, and count only near their charge (`FollowedPowers`). The zero is a median with a doubt (`ZeroPoint`). Tolerances go by the smaller rating.

**Cost.** An inverter that follows its house rests more often: to show each power again after 30 minutes, and after each percent near full or empty.

**Test.** `MisleadingSiteTest`.
