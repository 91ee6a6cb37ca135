# N231: The noise of resting units passed for proved power

Found by: the lab, in a pool of 60 units that ran empty under 70% of its sold power for 9,000 s.

**Showed.** In four such runs, 14 of 21,216 proofs had power 40 to 100 W from where it ever was. That is under 0.04% of the sold power, and no `met` was false.

**Cause.** Running empty only left the units at rest for an hour. The sum of their readings counted as a draw from three standard deviations on, and a proof keeps 3.5 in hand. Noise alone passes that a few times an hour.

**Rule.** A sudden draw under six standard deviations is allowed for, but not proved: its bounds reach to zero. One that lasts is proved as before.

**Cost.** The same runs have no false proof. No command changes, and `met` is the same with and without the rule in three families of the gate.

**Test.** `NoiseAtRestTest`.
