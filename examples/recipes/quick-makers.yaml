# A tight fleet whose quick units are of two makers, and one of those lost every 20 s.
name: quick-makers
seed: 7
units: 60000
pools: 12
nameplate_ratio: 1.5
quick_makers: 2
duration_s: 140
activations: [{from_s: 0, to_s: 140, level: 0.9}]
events:
  - {at_s: 20, do: silence, units: {maker: m1}, for_s: 8}
  - {at_s: 40, do: silence, units: {maker: m2}, for_s: 8}
  - {at_s: 60, do: disconnect, units: {maker: m1}, for_s: 8}
  - {at_s: 80, do: trip, units: {maker: m2}, for_s: 8}
  - {at_s: 100, do: silence, units: {maker: m1}, for_s: 8}
  - {at_s: 120, do: silence, units: {maker: m2}, for_s: 8}
