# Six trips of 2 to 15% of the units, at 85% activation.
name: trips
seed: 7
units: 60000
pools: 12
duration_s: 180
activations:
  - {from_s: 15, to_s: 180, level: 0.85}
events:
  - {at_s: 30.3, do: trip, units: {share: 0.02, draw: 1}, for_s: 10}
  - {at_s: 55.1, do: trip, units: {share: 0.05, draw: 2}, for_s: 10}
  - {at_s: 80.9, do: trip, units: {share: 0.1, draw: 3}, for_s: 10}
  - {at_s: 105.5, do: trip, units: {share: 0.15, draw: 4}, for_s: 10}
  - {at_s: 130.2, do: trip, units: {share: 0.05, draw: 5}, for_s: 10}
  - {at_s: 155.7, do: trip, units: {share: 0.1, draw: 6}, for_s: 10}
