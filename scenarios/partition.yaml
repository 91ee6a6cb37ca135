# A coordinator is cut off from its peers, but is still offered targets. Later another can hear but not be heard.
name: partition
seed: 7
units: 60000
pools: 12
duration_s: 120
activations:
  - {from_s: 35, to_s: 85, level: 1}
events:
  - {at_s: 41.3, do: partition, node: {coordinator_of: p01}, for_s: 15}
  - {at_s: 72.9, do: partition, node: {coordinator_of: p02}, for_s: 12, one_way: true}
