# Huawei SUN2000 with a LUNA2000, by forcible charge and discharge. A dongle may answer too slowly for the agent.
maker: huawei
met_hardware: false
timeout_ms: 2000
# A dongle drops what comes in the first second of a connection.
connect_pause_ms: 1000
setpoint: battery
timer_s: 60
# No source says whether the four settings below are kept in flash, and none writes them often.
flash_writes_per_day: 96

sources:
  evcc: https://github.com/evcc-io/evcc/blob/bf828a7511fc/templates/definition/meter/huawei-sun2000-hybrid.yaml
  openwb: https://github.com/openWB/core/tree/d6a31f0d65/packages/modules/devices/huawei/huawei
  wlcrs: https://github.com/wlcrs/huawei-solar-lib/blob/2c5162f/src/huawei_solar/registers.py
  iobroker: https://github.com/bolliy/ioBroker.sun2000/tree/40cf6c9/lib

registers:
  rating: {address: 30075, type: uint32, sources: [evcc, wlcrs]}
  sun: {address: 32064, type: int32, sources: [evcc, openwb]}
  ac: {address: 32080, type: int32, sources: [wlcrs, iobroker]}
  max_charge: {address: 37046, type: uint32, sources: [evcc, wlcrs]}
  max_discharge: {address: 37048, type: uint32, sources: [evcc, wlcrs]}
  export: {address: 37113, type: int32, sources: [evcc, openwb]}
  capacity: {address: 37758, type: uint32, sources: [evcc, wlcrs]}
  charge: {address: 37760, type: uint16, scale: 0.1, sources: [evcc, wlcrs]}
  charging: {address: 37765, type: int32, sources: [evcc, openwb]}
  duration: {address: 47083, type: uint16, scale: 60, flash: true, sources: [evcc, iobroker]}
  charge_from_grid: {address: 47087, type: uint16, sources: [evcc, wlcrs]}
  direction: {address: 47100, type: uint16, sources: [evcc, wlcrs]}
  ends_by: {address: 47246, type: uint16, flash: true, sources: [evcc, wlcrs]}
  charge_power: {address: 47247, type: uint32, flash: true, sources: [evcc, wlcrs]}
  discharge_power: {address: 47249, type: uint32, flash: true, sources: [evcc, wlcrs]}

read:
  ac_w: ac
  battery_w: -charging
  sun_w: sun
  grid_w: -export
  charge_pct: charge
  rated_w: rating
  max_charge_w: max_charge
  max_discharge_w: max_discharge
  capacity_wh: capacity

requires: {charge_from_grid: 1}

take:
  - {ends_by: 0}
  - {duration: timer_s}
discharge:
  - {discharge_power: power_w}
  - {direction: 2}
charge:
  - {charge_power: -power_w}
  - {direction: 1}
release:
  - {direction: 0}
