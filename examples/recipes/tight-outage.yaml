# A tight fleet at full power loses one maker, and later a larger one that it cannot cover.
name: tight-outage
seed: 7
units: 60000
pools: 12
duration_s: 150
nameplate_ratio: 1.35
activations:
  - {from_s: 20, to_s: 130, level: 1}
events:
  - {at_s: 31.3, do: silence, units: {maker: m1}, for_s: 25}
  - {at_s: 80.7, do: silence, units: {maker: m2}, for_s: 25}
