# Each family is a recipe. The lab gives it a seed and a size, and moves each pool's events by up to one target period.
calm: {}
sharp: {shape: sharp}
maker-outage:
  activations: [{from_s: 35, to_s: 85, level: 1}]
  events: [{at_s: 41, do: silence, units: {maker: m1}, for_s: 30}]
outage-in-steps:
  shape: sharp
  events:
    - {at_s: 25, do: silence, units: {maker: m1}, for_s: 20}
    - {at_s: 70, do: disconnect, units: {maker: m2}, for_s: 20}
share-silent:
  activations: [{from_s: 35, to_s: 85, level: -1}]
  events: [{at_s: 41, do: silence, units: {share: 0.15}, for_s: 30}]
one-way:
  activations: [{from_s: 35, to_s: 85, level: 1}]
  events:
    - {at_s: 38, do: silence, units: {share: 0.15}, direction: up, for_s: 15}
    - {at_s: 64, do: silence, units: {share: 0.15}, direction: down, for_s: 15}
delay:
  activations: [{from_s: 35, to_s: 85, level: 1}]
  events:
    - {at_s: 30, do: delay, units: {maker: m1}, delay_s: 3, for_s: 12}
    - {at_s: 52, do: delay, units: {share: 0.2}, delay_s: 0.8, direction: down, for_s: 12}
    - {at_s: 74, do: delay, units: {maker: m3}, delay_s: 1, direction: up, for_s: 12}
late-reports:
  activations: [{from_s: 35, to_s: 85, level: 1}]
  events:
    - {at_s: 20, do: delay, units: {share: 0.2}, delay_s: 2, direction: up, for_s: 12}
    - {at_s: 50, do: delay, units: {maker: m2}, delay_s: 1.8, direction: up, for_s: 12}
    - {at_s: 75, do: delay, units: {share: 0.6}, delay_s: 2.3, direction: up, for_s: 12}
late-both-ways:
  activations: [{from_s: 35, to_s: 85, level: 1}]
  events:
    - {at_s: 20, do: delay, units: {maker: m3}, delay_s: 0.8, for_s: 12}
    - {at_s: 50, do: delay, units: {maker: m2}, delay_s: 1.2, for_s: 12}
    - {at_s: 75, do: delay, units: {share: 0.4}, delay_s: 1, for_s: 12}
maker-trip:
  activations: [{from_s: 35, to_s: 85, level: 1}]
  events: [{at_s: 41, do: trip, units: {maker: m1}, for_s: 30}]
share-trip:
  activations: [{from_s: 35, to_s: 85, level: 1}]
  events: [{at_s: 41, do: trip, units: {share: 0.15}, for_s: 30}]
drain:
  activations: [{from_s: 35, to_s: 85, level: 1}]
  events: [{at_s: 41, do: drain, units: {share: 0.15}, to_pct: 0}]
derate:
  activations: [{from_s: 35, to_s: 85, level: 1}]
  events: [{at_s: 41, do: derate, units: {share: 0.3}, to_pct: 25, for_s: 30}]
frozen-running-empty:
  charge_pct: 12
  activations: [{from_s: 10, to_s: 120, level: 0.9}]
  events: [{at_s: 5, do: freeze, units: {share: 0.6}}]
hidden-drain:
  activations: [{from_s: 35, to_s: 85, level: 1}]
  events:
    - {at_s: 38, do: freeze, units: {maker: m3}, for_s: 45}
    - {at_s: 44, do: drain, units: {maker: m3}, to_pct: 1}
failover:
  events:
    - {at_s: 30, do: pause, node: 0, for_s: 10}
    - {at_s: 75, do: kill, node: 1, disk: empty, for_s: 10}
three-failures:
  activations: [{from_s: 35, to_s: 85, level: 1}]
  events:
    - {at_s: 38, do: freeze, units: {maker: m3}, for_s: 45}
    - {at_s: 41.3, do: silence, units: {maker: m1}, for_s: 30}
    - {at_s: 44.7, do: drain, units: {maker: m3}, to_pct: 1}
    - {at_s: 50.7, do: pause, node: 0, for_s: 10}
slow-sharp-flapping:
  shape: sharp
  slow_share: 0.4
  events:
    - {at_s: 20, do: flap, units: {share: 0.1}, every_s: 6, for_s: 80}
    - {at_s: 35, do: silence, units: {share: 0.1}, direction: up, for_s: 20}
    - {at_s: 70, do: silence, units: {share: 0.1}, direction: down, for_s: 20}
blinking-cloud:
  events:
    - {at_s: 30, do: silence, units: {maker: m2}, for_s: 2}
    - {at_s: 35, do: silence, units: {maker: m2}, for_s: 3}
    - {at_s: 41, do: silence, units: {maker: m2}, for_s: 1}
    - {at_s: 60, do: silence, units: {share: 0.2}, for_s: 2.5}
    - {at_s: 66, do: silence, units: {share: 0.2}, for_s: 4}
all-slow: {slow_share: 1}
all-slow-sharp: {slow_share: 1, shape: sharp}
far-away:
  latency_ms: 300
  activations: [{from_s: 35, to_s: 85, level: 1}]
  events: [{at_s: 41, do: silence, units: {maker: m1}, for_s: 30}]
weak: {weak_share: 0.8, shape: sharp}
tight:
  nameplate_ratio: 1.25
  activations: [{from_s: 35, to_s: 85, level: 1}]
  events: [{at_s: 41, do: silence, units: {share: 0.05}, for_s: 30}]
tight-sharp: {nameplate_ratio: 1.3, shape: sharp}
shortfall:
  activations: [{from_s: 35, to_s: 85, level: 1}]
  events: [{at_s: 45, do: derate, units: {share: 1}, to_pct: 30, for_s: 25}]
derate-to-the-limit:
  activations: [{from_s: 15, to_s: 115, level: 1}]
  events:
    - {at_s: 30, do: derate, units: {share: 1}, to_pct: 56, for_s: 12}
    - {at_s: 60, do: derate, units: {share: 1}, to_pct: 52, for_s: 12}
    - {at_s: 90, do: derate, units: {share: 1}, to_pct: 48, for_s: 12}
large-one-way-in-steps:
  shape: sharp
  events:
    - {at_s: 20, do: silence, units: {maker: m1}, direction: up, for_s: 10}
    - {at_s: 45, do: silence, units: {maker: m1}, direction: down, for_s: 10}
    - {at_s: 70, do: silence, units: {share: 0.4}, direction: up, for_s: 10}
    - {at_s: 95, do: silence, units: {share: 0.4}, direction: down, for_s: 10}
heard-blind:
  activations: [{from_s: 35, to_s: 85, level: 1}]
  events: [{at_s: 41, do: silence, units: {share: 0.7}, direction: up, for_s: 30}]
tiny-pools: {units: 720, pools: 12, shape: sharp}
tiny-outage:
  units: 720
  pools: 12
  events: [{at_s: 41, do: silence, units: {maker: m1}, for_s: 30}]
period-1s: {period_s: 1, shape: sharp}
period-4s:
  period_s: 4
  events: [{at_s: 41, do: silence, units: {maker: m1}, for_s: 30}]
bad-instruments:
  activations: [{from_s: 35, to_s: 85, level: 1}]
  events:
    - {at_s: 20, do: repeat, units: {share: 0.05}, for_s: 60}
    - {at_s: 26, do: jump_charge, units: {share: 0.1}, for_s: 60}
    - {at_s: 32, do: zero_readings, units: {share: 0.1}, for_s: 30}
    - {at_s: 40, do: misscale, units: {share: 0.02}, factor: -1, for_s: 40}
    - {at_s: 48, do: misscale, units: {share: 0.02}, factor: 0.001, for_s: 40}
    - {at_s: 54, do: meter_blip, units: {share: 0.05}, for_s: 30}
    - {at_s: 60, do: ignore, units: {share: 0.02}, for_s: 30}
    - {at_s: 68, do: throttle, units: {share: 0.05}, for_s: 30}
unasked-power:
  activations: [{from_s: 10, to_s: 36, level: 0.9}, {from_s: 36, to_s: 90, level: 0.2}, {from_s: 90, to_s: 120, level: 0}]
  events:
    - {at_s: 5, do: standby, units: {share: 1}}
    - {at_s: 12, do: late_charge, units: {share: 0.5}, delay_s: 60}
    - {at_s: 30, do: inverter_lost, units: {share: 0.05, draw: 1}, for_s: 20}
    - {at_s: 64, do: own_power, units: {share: 0.03, draw: 2}, to_pct: -80, for_s: 16}
kept-setpoints:
  columns: {sim_revert_ms: 30000}
  activations: [{from_s: 20, to_s: 60, level: 0.8}]
  events:
    - {at_s: 41, do: agent_dies, units: {share: 0.15}, for_s: 60}
    - {at_s: 52, do: kill, node: 0, for_s: 6}
kept-in-an-outage:
  columns: {sim_revert_ms: 12500}
  activations: [{from_s: 35, to_s: 85, level: 1}]
  events: [{at_s: 41, do: silence, units: {maker: m1}, for_s: 30}]
kept-behind-an-api:
  columns: {sim_revert_ms: 60000, sim_command_delay_ms: 700}
stalls-up:
  activations: [{from_s: 10, to_s: 120, level: 0.8}]
  events:
    - {at_s: 20, do: delay, units: {share: 1}, delay_s: 0.7, direction: up, for_s: 4}
    - {at_s: 40, do: delay, units: {share: 1}, delay_s: 1.5, direction: up, for_s: 1}
    - {at_s: 60, do: delay, units: {share: 0.66}, delay_s: 1.2, direction: up, for_s: 6}
    - {at_s: 80, do: silence, units: {share: 1}, direction: up, for_s: 1.5}
    - {at_s: 100, do: silence, units: {share: 1}, direction: up, for_s: 8}
blinks:
  activations: [{from_s: 10, to_s: 120, level: 0.8}]
  events:
    - {at_s: 20, do: silence, units: {share: 1}, for_s: 1}
    - {at_s: 35, do: silence, units: {share: 1}, direction: up, for_s: 1.2}
    - {at_s: 50, do: silence, units: {share: 1}, direction: up, for_s: 3}
    - {at_s: 65, do: silence, units: {maker: m1}, for_s: 50}
    - {at_s: 80, do: silence, units: {share: 1}, direction: up, for_s: 1.5}
    - {at_s: 100, do: silence, units: {share: 1}, direction: up, for_s: 5}
stalls-down:
  activations: [{from_s: 10, to_s: 120, level: 0.8}]
  events:
    - {at_s: 20, do: delay, units: {share: 1}, delay_s: 0.7, direction: down, for_s: 4}
    - {at_s: 40, do: delay, units: {share: 1}, delay_s: 1.2, direction: down, for_s: 1}
    - {at_s: 60, do: delay, units: {share: 0.5}, delay_s: 1.2, direction: down, for_s: 6}
    - {at_s: 80, do: silence, units: {share: 1}, direction: down, for_s: 0.8}
    - {at_s: 100, do: delay, units: {share: 1}, delay_s: 0.5, for_s: 8}
pool-silent:
  activations: [{from_s: 35, to_s: 85, level: 1}]
  events:
    - {at_s: 20, do: silence, units: {share: 1}, for_s: 12}
    - {at_s: 50, do: silence, units: {share: 0.7}, for_s: 15}
    - {at_s: 90, do: trip, units: {share: 1}, for_s: 10}
long-stall:
  activations: [{from_s: 10, to_s: 120, level: 0.8}]
  events:
    - {at_s: 30, do: delay, units: {share: 1}, delay_s: 1, for_s: 10}
    - {at_s: 70, do: delay, units: {share: 1}, delay_s: 2, for_s: 10}

# One property of real hardware at a time, on every unit.
each-meter-1s: {columns: {sim_meter_ms: 1000}}
each-meter-1s-late: {columns: {sim_meter_ms: 1000, meter_lag_ms: 500}}
each-meter-2s: {columns: {sim_meter_ms: 2000}}
each-meter-3s-late: {columns: {sim_meter_ms: 3000, meter_lag_ms: 1500}}
each-meter-step: {columns: {sim_meter_step_w: 200}}
each-meter-gain: {columns: {sim_meter_gain: 1.01}}
each-counter-late: {columns: {sim_counter_ms: 2000, sim_counter_lag_ms: 2000}}
each-counter-coarse: {columns: {sim_counter_step_wh: 10}}
each-report-2s: {columns: {sim_report_ms: 2000}}
each-report-5s: {columns: {sim_report_ms: 5000}}
each-cycle: {columns: {sim_cycle_ms: 1000}}
each-ringing: {columns: {sim_overshoot_pct: 30}}
each-minimum: {columns: {sim_min_w: 500}}
each-minimum-low:
  columns: {sim_min_w: 500}
  activations: [{from_s: 0, to_s: 60, level: 0.1}, {from_s: 60, to_s: 120, level: -0.05}]
each-rounding: {columns: {sim_step_w: 200}}
each-setpoint-step: {units: 240, pools: 4, shape: sharp, columns: {sim_setpoint_step_w: 300}}
each-reversal: {columns: {sim_reverse_ms: 2000}}
each-reversal-20s: {columns: {sim_reverse_ms: 20000}}
each-sleep: {columns: {sim_wake_ms: 20000, sim_house_kw: 0}}
each-gap-5s: {columns: {command_gap_ms: 5000}}
each-gap-10s: {columns: {command_gap_ms: 10000}}

# Eight makers' hardware, mixed.
real-calm: {hardware: real}
real-sharp: {hardware: real, shape: sharp}
real-three-failures:
  hardware: real
  activations: [{from_s: 35, to_s: 85, level: 1}]
  events:
    - {at_s: 38, do: freeze, units: {maker: m3}, for_s: 45}
    - {at_s: 41.3, do: silence, units: {maker: m1}, for_s: 30}
    - {at_s: 44.7, do: drain, units: {maker: m3}, to_pct: 1}
    - {at_s: 50.7, do: pause, node: 0, for_s: 10}
real-outages:
  hardware: real
  activations: [{from_s: 35, to_s: 100, level: 0.9}]
  events:
    - {at_s: 20, do: silence, units: {maker: m2}, for_s: 12}
    - {at_s: 50, do: silence, units: {maker: m1}, for_s: 15}
    - {at_s: 80, do: silence, units: {share: 0.15}, for_s: 15}
real-blinks:
  hardware: real
  activations: [{from_s: 10, to_s: 120, level: 0.8}]
  events:
    - {at_s: 35, do: silence, units: {share: 1}, for_s: 1}
    - {at_s: 55, do: silence, units: {share: 1}, direction: up, for_s: 3}
    - {at_s: 75, do: silence, units: {maker: m2}, for_s: 2}
    - {at_s: 95, do: pause, node: 0, for_s: 10}
real-trips:
  hardware: real
  duration_s: 180
  activations: [{from_s: 15, to_s: 180, level: 0.85}]
  events:
    - {at_s: 30.3, do: trip, units: {share: 0.02, draw: 1}, for_s: 10}
    - {at_s: 55.1, do: trip, units: {share: 0.05, draw: 2}, for_s: 10}
    - {at_s: 80.9, do: trip, units: {share: 0.1, draw: 3}, for_s: 10}
    - {at_s: 105.5, do: trip, units: {share: 0.15, draw: 4}, for_s: 10}
    - {at_s: 130.2, do: trip, units: {share: 0.05, draw: 5}, for_s: 10}
    - {at_s: 155.7, do: trip, units: {share: 0.1, draw: 6}, for_s: 10}
real-tight-outage:
  hardware: real
  duration_s: 150
  nameplate_ratio: 1.35
  activations: [{from_s: 20, to_s: 130, level: 1}]
  events:
    - {at_s: 31.3, do: silence, units: {maker: m1}, for_s: 25}
    - {at_s: 80.7, do: silence, units: {maker: m2}, for_s: 25}
real-failovers:
  hardware: real
  duration_s: 210
  shape: sharp
  events:
    - {at_s: 19.95, do: kill, node: 0, for_s: 6}
    - {at_s: 42.01, do: pause, node: 0, for_s: 6}
    - {at_s: 63.6, do: partition, node: 0, for_s: 6}
    - {at_s: 85.8, do: kill, node: 0, for_s: 6}
    - {at_s: 108.3, do: pause, node: 0, for_s: 6}
    - {at_s: 129.95, do: partition, node: 0, for_s: 6}
    - {at_s: 152.01, do: kill, node: 0, for_s: 6}
    - {at_s: 173.6, do: pause, node: 0, for_s: 6}
    - {at_s: 195.8, do: partition, node: 0, for_s: 6}
real-late-counters:
  hardware: real
  columns: {sim_counter_ms: 2000, sim_counter_lag_ms: 2000, sim_counter_step_wh: 1}
  activations: [{from_s: 35, to_s: 100, level: 0.85}]
  events:
    - {at_s: 45, do: trip, units: {share: 0.1}, for_s: 10}
    - {at_s: 75, do: ignore, units: {share: 0.1, draw: 2}, for_s: 20}
real-shards:
  hardware: real
  shards: 3
  activations: [{from_s: 35, to_s: 85, level: 0.9}]
  events:
    - {at_s: 41, do: silence, units: {maker: m1}, for_s: 20}
    - {at_s: 70, do: kill, node: 1, for_s: 10}
real-tiny-pools: {hardware: real, units: 480, pools: 8}
real-fall-to-zero:
  hardware: real
  duration_s: 180
  activations: [{from_s: 0, to_s: 90, level: 0.9}, {from_s: 90, to_s: 180, level: 0}]
real-slow-commits:
  hardware: real
  events: [{at_s: 5, do: lag, node: [0, 1, 2], delay_ms: 100, for_s: 115}]
polled-cloud:
  period_s: 4
  deadline_s: 30
  duration_s: 240
  columns: {sim_report_ms: 5000, sim_cycle_ms: 5000}

# Losses that the reserve, the holds and the failover must cover.
loss-trips:
  duration_s: 180
  activations: [{from_s: 15, to_s: 180, level: 0.85}]
  events:
    - {at_s: 30.3, do: trip, units: {share: 0.02, draw: 1}, for_s: 10}
    - {at_s: 55.1, do: trip, units: {share: 0.05, draw: 2}, for_s: 10}
    - {at_s: 80.9, do: trip, units: {share: 0.1, draw: 3}, for_s: 10}
    - {at_s: 105.5, do: trip, units: {share: 0.15, draw: 4}, for_s: 10}
    - {at_s: 130.2, do: trip, units: {share: 0.05, draw: 5}, for_s: 10}
    - {at_s: 155.7, do: trip, units: {share: 0.1, draw: 6}, for_s: 10}
loss-trips-and-silences:
  duration_s: 180
  activations: [{from_s: 15, to_s: 180, level: 0.85}]
  events:
    - {at_s: 30.3, do: trip, units: {share: 0.1, draw: 1}, for_s: 10}
    - {at_s: 55.1, do: silence, units: {share: 0.1, draw: 2}, for_s: 10}
    - {at_s: 80.9, do: trip, units: {share: 0.1, draw: 3}, for_s: 10}
    - {at_s: 105.5, do: trip, units: {share: 0.15, draw: 4}, for_s: 10}
    - {at_s: 130.2, do: silence, units: {share: 0.15, draw: 5}, for_s: 10}
    - {at_s: 155.7, do: silence, units: {share: 0.1, draw: 6}, for_s: 10}
loss-of-quick-makers:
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
loss-of-the-quick-maker:
  nameplate_ratio: 1.6
  maker_shares: [35, 20, 15, 15, 15]
  quick_makers: 1
  duration_s: 140
  activations: [{from_s: 0, to_s: 140, level: 0.9}]
  events:
    - {at_s: 20, do: silence, units: {maker: m1}, for_s: 6}
    - {at_s: 40, do: silence, units: {maker: m1}, for_s: 6}
    - {at_s: 60, do: disconnect, units: {maker: m1}, for_s: 6}
    - {at_s: 80, do: trip, units: {maker: m1}, for_s: 6}
    - {at_s: 100, do: silence, units: {maker: m1}, for_s: 6}
    - {at_s: 120, do: silence, units: {maker: m1}, for_s: 6}
loss-in-a-tight-fleet:
  duration_s: 150
  nameplate_ratio: 1.35
  activations: [{from_s: 20, to_s: 130, level: 1}]
  events:
    - {at_s: 31.3, do: silence, units: {maker: m1}, for_s: 25}
    - {at_s: 80.7, do: silence, units: {maker: m2}, for_s: 25}
loss-of-coordinators:
  duration_s: 210
  shape: sharp
  events:
    - {at_s: 19.95, do: kill, node: 0, for_s: 6}
    - {at_s: 42.01, do: pause, node: 0, for_s: 6}
    - {at_s: 63.6, do: partition, node: 0, for_s: 6}
    - {at_s: 85.8, do: kill, node: 0, for_s: 6}
    - {at_s: 108.3, do: pause, node: 0, for_s: 6}
    - {at_s: 129.95, do: partition, node: 0, for_s: 6}
    - {at_s: 152.01, do: kill, node: 0, for_s: 6}
    - {at_s: 173.6, do: pause, node: 0, for_s: 6}
    - {at_s: 195.8, do: partition, node: 0, for_s: 6}
slow-commits:
  shape: sharp
  events: [{at_s: 5, do: lag, node: [0, 1, 2], delay_ms: 100, for_s: 115}]
loss-of-makers:
  nameplate_ratio: 1.5
  quick_makers: 2
  duration_s: 150
  activations: [{from_s: 10, to_s: 150, level: 0.9}]
  events:
    - {at_s: 30.3, do: trip, units: {maker: m1}, for_s: 12}
    - {at_s: 55.1, do: trip, units: {maker: m3}, for_s: 12}
    - {at_s: 80.9, do: silence, units: {maker: m2}, for_s: 12}
    - {at_s: 105.5, do: trip, units: {maker: m4}, for_s: 12}
    - {at_s: 130.2, do: trip, units: {maker: m2}, for_s: 12}
loss-of-makers-told:
  nameplate_ratio: 1.5
  quick_makers: 2
  duration_s: 150
  activations: [{from_s: 10, to_s: 150, level: 0.9}]
  events:
    - {at_s: 30.3, do: inverter_trip, units: {maker: m1}, for_s: 12}
    - {at_s: 55.1, do: inverter_trip, units: {maker: m3}, for_s: 12}
    - {at_s: 80.9, do: silence, units: {maker: m2}, for_s: 12}
    - {at_s: 105.5, do: inverter_trip, units: {maker: m4}, for_s: 12}
    - {at_s: 130.2, do: inverter_trip, units: {maker: m2}, for_s: 12}
real-losses:
  hardware: real
  duration_s: 180
  activations: [{from_s: 15, to_s: 180, level: 0.92}]
  events:
    - {at_s: 30.3, do: trip, units: {share: 0.08, draw: 1}, for_s: 10}
    - {at_s: 55.1, do: silence, units: {maker: m2}, for_s: 12}
    - {at_s: 80.9, do: trip, units: {maker: m3}, for_s: 10}
    - {at_s: 105.5, do: derate, to_pct: 40, units: {share: 0.15, draw: 4}, for_s: 10}
    - {at_s: 130.2, do: disconnect, units: {maker: m1}, for_s: 10}
    - {at_s: 155.7, do: trip, units: {share: 0.12, draw: 6}, for_s: 10}
real-losses-told:
  hardware: real
  duration_s: 180
  activations: [{from_s: 15, to_s: 180, level: 0.92}]
  events:
    - {at_s: 30.3, do: inverter_trip, units: {share: 0.08, draw: 1}, for_s: 10}
    - {at_s: 55.1, do: silence, units: {maker: m2}, for_s: 12}
    - {at_s: 80.9, do: inverter_trip, units: {maker: m3}, for_s: 10}
    - {at_s: 105.5, do: derate, to_pct: 40, units: {share: 0.15, draw: 4}, for_s: 10}
    - {at_s: 130.2, do: disconnect, units: {maker: m1}, for_s: 10}
    - {at_s: 155.7, do: inverter_trip, units: {share: 0.12, draw: 6}, for_s: 10}
real-everyday:
  hardware: real
  duration_s: 180
  events:
    - {at_s: 20, do: flap, units: {share: 0.03, draw: 1}, every_s: 6, for_s: 60}
    - {at_s: 35.3, do: silence, units: {maker: m4}, for_s: 20}
    - {at_s: 60.7, do: ignore, units: {share: 0.03, draw: 2}, for_s: 40}
    - {at_s: 85.1, do: trip, units: {share: 0.01, draw: 3}, for_s: 20}
    - {at_s: 105.5, do: withdraw, units: {share: 0.02, draw: 4}, for_s: 40}
    - {at_s: 125.2, do: delay, units: {maker: m3}, delay_s: 0.8, for_s: 15}
    - {at_s: 150.9, do: kill, node: 0, for_s: 10}

# Small pools as a cluster of a thousand has them: ticks of 400 ms, distant sites, and a steep ramp to a high target.
crowded-outage:
  hardware: real
  units: 2000
  pools: 20
  largest_pool: 300
  duration_s: 56
  activations: [{from_s: 30, to_s: 56, level: 0.9}]
  events:
    - {at_s: 0, do: lag, node: [0, 1, 2], delay_ms: 20, for_s: 90}
    - {at_s: 39.3, do: silence, units: {maker: m1}, for_s: 20}

# Units that are read a minute or more apart, take up to a minute to follow, and allow few writes.
slow-units-alone:
  units: 200
  pools: 1
  period_s: 4
  deadline_s: 300
  duration_s: 1200
  columns: {reading_every_ms: 60000, writes_per_day: 288, command_delay_ms: 60000, sim_command_delay_ms: 60000, sim_revert_ms: 900000, sim_report_ms: 2000}
  maker_columns: {m2: {reading_every_ms: 300000}, m3: {reading_every_ms: 900000}}
  # A pool rests before its first target and winds down 10 s after its last, whatever its deadline.
  activations: [{from_s: 0, to_s: 0, level: 0}, {from_s: 1080, to_s: 1200, level: 0}]
  events: [{at_s: 500, do: kill, node: 0, for_s: 10}]
slow-units-beside-quick:
  units: 400
  pools: 1
  maker_shares: [50, 14, 13, 12, 11]
  maker_columns:
    m1: {reading_every_ms: 300000, writes_per_day: 288, command_delay_ms: 60000, sim_command_delay_ms: 60000, sim_revert_ms: 900000, sim_report_ms: 2000}
  events: [{at_s: 50, do: kill, node: 0, for_s: 10}]
slow-units-long-activation:
  units: 200
  pools: 1
  duration_s: 900
  charge_pct: 25
  maker_shares: [50, 14, 13, 12, 11]
  maker_columns:
    m1: {reading_every_ms: 60000, writes_per_day: 288, command_delay_ms: 60000, sim_command_delay_ms: 60000, sim_revert_ms: 900000, sim_report_ms: 2000, sim_soc_pct: 70}
  activations: [{from_s: 0, to_s: 780, level: 0.6}]
  events: [{at_s: 500, do: kill, node: 0, for_s: 10}]
