# A sharp signal, and the coordinator lost nine times close to a target.
name: peak-failover
seed: 7
units: 60000
pools: 12
duration_s: 210
shape: sharp
events:
  - {at_s: 19.95, do: kill, node: {coordinator_of: p01}, for_s: 6}
  - {at_s: 42.01, do: pause, node: {coordinator_of: p01}, for_s: 6}
  - {at_s: 63.6, do: partition, node: {coordinator_of: p01}, for_s: 6}
  - {at_s: 85.8, do: kill, node: {coordinator_of: p01}, for_s: 6}
  - {at_s: 108.3, do: pause, node: {coordinator_of: p01}, for_s: 6}
  - {at_s: 129.95, do: partition, node: {coordinator_of: p01}, for_s: 6}
  - {at_s: 152.01, do: kill, node: {coordinator_of: p01}, for_s: 6}
  - {at_s: 173.6, do: pause, node: {coordinator_of: p01}, for_s: 6}
  - {at_s: 195.8, do: partition, node: {coordinator_of: p01}, for_s: 6}
