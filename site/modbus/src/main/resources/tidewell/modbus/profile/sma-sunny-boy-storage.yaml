# SMA Sunny Boy Storage, by the limits that an external battery manager sets. All six are written together.
maker: sma
met_hardware: false
modbus_id: 3
setpoint: battery
# One report has these limits lapse after 60 s, and another found a timeout of 600 s. The probe measures it.
timer_s: 600

sources:
  evcc: https://github.com/evcc-io/evcc/blob/bf828a7511fc/templates/definition/meter
  openwb: https://github.com/openWB/core/tree/d6a31f0d65/packages/modules/devices/sma/sma_sunny_boy
  openems: https://github.com/OpenEMS/openems/tree/302b129c79/io.openems.edge.sma
  opti: https://github.com/Optic00/ha-opti-akkusteuerung/blob/2927834/docs/sbs-schreibtest.md

registers:
  ac: {address: 30775, type: int32, sources: [evcc, openems]}
  charge: {address: 30845, type: uint32, sources: [evcc, openems]}
  import: {address: 30865, type: int32, sources: [evcc, openwb]}
  export: {address: 30867, type: int32, sources: [evcc, openwb]}
  capacity: {address: 40187, type: uint32, sources: [evcc, openems]}
  max_charge: {address: 40189, type: uint32, sources: [evcc, openems]}
  max_discharge: {address: 40191, type: uint32, sources: [evcc, openems]}
  # These six cannot be read, and are meant to be written again and again.
  mode: {address: 40236, type: uint32, sources: [evcc, openems, opti]}
  least_charge: {address: 40793, type: uint32, sources: [evcc, openems]}
  most_charge: {address: 40795, type: uint32, sources: [evcc, openems]}
  least_discharge: {address: 40797, type: uint32, sources: [evcc, openems]}
  most_discharge: {address: 40799, type: uint32, sources: [evcc, openems]}
  grid_setpoint: {address: 40801, type: int32, sources: [evcc, openems]}

read:
  ac_w: ac
  grid_w: [import, -export]
  charge_pct: charge
  max_charge_w: max_charge
  max_discharge_w: max_discharge
  capacity_wh: capacity

discharge:
  - {mode: 2290}
  - {least_charge: 0, most_charge: 0}
  - {least_discharge: power_w, most_discharge: power_w, grid_setpoint: 0}
charge:
  - {mode: 2289}
  - {least_charge: -power_w, most_charge: -power_w}
  - {least_discharge: 0, most_discharge: 0, grid_setpoint: 0}
release:
  - {mode: 2424}
  - {least_charge: 0, most_charge: max_charge_w}
  - {least_discharge: 0, most_discharge: max_discharge_w, grid_setpoint: 0}
