# Unasked power at size

**The question.** Does the bound of 3% hold on real processes that fill their machines, and what do they deliver meanwhile? The lab has no processor time, and five cores hold none of these recipes.
`large-fleet` and `thousand-pools` need one machine of 32 vCPU, and the others one of 8.

**Method.** `tidewell drill RECIPE` on virtual machines of 32 vCPU. `crowded-sites` had 8 of them and the overload recipes 4, with up to five such drills side by side. The host kept back up to 3.2 vCPU on average, most in `thousand-pools`.
Every run is listed, in its order. Each cell has unasked power and delivery, in %. No run had a silent miss or a broken promise.

| code | `large-fleet` | `thousand-pools` | `crowded-sites` | `overload` | `overload-small-pools` |
| --- | --- | --- | --- | --- | --- |
| P300 to P302, as first written | 0.05, 68.9 † | **6.55**, 86.0 | 1.42, 97.5; 0.89, 97.4 | 0.02, 46.4 | 0.22, 47.4; 0.72, 39.2 ‡ |
| With P303 and P304 | | **5.26**, 94.0 | | | |
| With P305 (b2ec56b45) | 2.87, 56.9 §; 0.00, 86.7; 0.00, 92.5 | 0.24, 93.0; 2.81, 90.9; 0.89, 87.8 | **3.51**, 97.3; **3.82**, 97.3; 1.81, 97.5 | 0.02, 35.5; 0.04, 46.4; 0.04, 52.1 | 0.50, 27.3; 0.45, 12.7; 1.28, 34.8 |
| With P307 (554772027) | | 2.30, 98.4; 2.08, 95.3 | 0.56, 96.5; 0.44, 96.3; 0.80, 96.2 | | 0.35, 17.6; 0.72, 16.2; 0.74, 38.3 |

† The machine had only 64 GB, and a node was killed late in the run, most likely for want of memory. The other three runs had 128 GB. ‡ On 8 vCPU. § The host kept back 1.3 vCPU, and hardly any in the next two.

A third run of `thousand-pools` with P307 was stopped before it had been scored, for lack of time. No logs of these runs are kept.
P307 changes only pools of up to 400 units, which `large-fleet` and `overload` do not have, so those were not run again.

**What else they showed.** The second run of `large-fleet` with P305 had 17.6% of stray power after the last target, where the others had 1.2 and 1.3%. Its history was not kept, and it is not traced. All other runs had up to 3.5%.
The checker doubted the energy of the records in the first two runs of `large-fleet`, one of `overload`, and all of `overload-small-pools`, all of which exited with 1.

**The answer.** The bound holds in the last runs of each recipe, twice by under 0.2 points. `crowded-sites` pays a point of delivery for it. In the other recipes, runs of one build differ by more than any cost that could be seen.
