# 200 areas, of which a fifth may give only a fifth of their nameplate, through a maker's outage, a failover and a split.
name: grid-limits
seed: 7
units: 60000
pools: 12
duration_s: 150
areas: 200
limits:
  - {share: 1, level: 1.5}
  - {share: 0.2, level: 0.2}
  - {share: 0.02, level: 0, from_s: 45, until_s: 105}
activations:
  - {from_s: 20, to_s: 110, level: 1}
  - {from_s: 125, to_s: 150, level: -0.9}
splits:
  - {at_s: 80, pool: p01, shards: 3}
events:
  - {at_s: 31.3, do: silence, units: {maker: m1}, for_s: 30}
  - {at_s: 50.7, do: kill, node: {coordinator_of: p01}, for_s: 10}
