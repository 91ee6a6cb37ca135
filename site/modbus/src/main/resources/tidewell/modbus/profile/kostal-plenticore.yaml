# Kostal Plenticore, with battery control set to "external via Modbus", and the byte order left at little-endian.
# No write releases it. Its timer is set in its web pages, and 30 s is the default.
maker: kostal
met_hardware: false
port: 1502
modbus_id: 71
word_order: low_first
setpoint: battery
timer_s: 30

sources:
  evcc: https://github.com/evcc-io/evcc/blob/bf828a7511fc/templates/definition/meter/kostal-plenticore-gen2.yaml
  openwb: https://github.com/openWB/core/tree/d6a31f0d65/packages/modules/devices/kostal/kostal_plenticore
  openems: https://github.com/OpenEMS/openems/tree/302b129c79/io.openems.edge.kostal
  kore: https://github.com/Puma7/KostalKore/tree/bbfc011

registers:
  import: {address: 252, type: float32, sources: [openwb, openems]}
  charge: {address: 514, type: uint16, sources: [openwb, kore]}
  rating: {address: 531, type: uint16, sources: [evcc, openems]}
  ac: {address: 575, type: int16, sources: [openwb, kore]}
  battery: {address: 582, type: int16, sources: [openwb, openems]}
  power: {address: 1034, type: float32, sources: [evcc, openwb]}
  max_charge: {address: 1038, type: float32, sources: [evcc, openems]}
  max_discharge: {address: 1040, type: float32, sources: [evcc, openems]}
  sun: {address: 1066, type: float32, sources: [openwb, kore]}
  capacity: {address: 1068, type: float32, sources: [evcc, kore]}

read:
  ac_w: ac
  battery_w: battery
  sun_w: sun
  grid_w: import
  charge_pct: charge
  rated_w: rating
  max_charge_w: max_charge
  max_discharge_w: max_discharge
  capacity_wh: capacity

set:
  - {power: power_w}
