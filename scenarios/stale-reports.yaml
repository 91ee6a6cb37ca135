# A fifth of the fleet is nearly emptied at full activation, while its reports repeat the old charge.
name: stale-reports
seed: 7
units: 60000
pools: 12
duration_s: 120
activations:
  - {from_s: 35, to_s: 85, level: 1}
events:
  - {at_s: 38.0, do: freeze, units: {maker: m3}, for_s: 45}
  - {at_s: 44.7, do: drain, units: {maker: m3}, to_pct: 1}
