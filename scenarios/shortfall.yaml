# At full activation the whole fleet is derated to less than it sold. Every target beyond it needs a notice.
name: shortfall
seed: 7
units: 60000
pools: 12
duration_s: 120
activations:
  - {from_s: 35, to_s: 85, level: 1}
events:
  - {at_s: 45.1, do: derate, units: {share: 1}, to_pct: 30, for_s: 25}
