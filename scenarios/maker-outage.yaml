# A maker's cloud falls silent at full activation: 9,000 of the 60,000 units, about 36 MW.
name: maker-outage
seed: 7
units: 60000
pools: 12
duration_s: 120
activations:
  - {from_s: 35, to_s: 85, level: 1}
events:
  - {at_s: 41.3, do: silence, units: {maker: m1}, for_s: 30}
