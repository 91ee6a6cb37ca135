# Twice the fleet of direct-links, for nine machines that each run two nodes.
name: many-direct-links
seed: 9861
units: 120000
pools: 72
largest_pool: 6000
nodes: 18
sites: 3
hardware: real
direct_share: 1
duration_s: 150
events:
  - {at_s: 40.3, do: kill, node: {site: 2}, for_s: 15}
  - {at_s: 100.3, do: disconnect, units: {share: 1}, for_s: 3}
