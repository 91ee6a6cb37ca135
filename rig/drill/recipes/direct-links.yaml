# Every unit has links of its own. A site dies and returns, and then all units dial again at the same moment.
name: direct-links
seed: 9851
units: 60000
pools: 12
nodes: 9
sites: 3
hardware: real
direct_share: 1
duration_s: 150
events:
  - {at_s: 40.3, do: kill, node: {site: 2}, for_s: 15}
  - {at_s: 100.3, do: disconnect, units: {share: 1}, for_s: 3}
