# FoxESS H3 Smart and H3 Pro, by remote control. Only one source has the register of the rating, so give --rated-kw.
maker: foxess
met_hardware: false
modbus_id: 247
setpoint: ac
timer_s: 12

sources:
  evcc: https://github.com/evcc-io/evcc/blob/bf828a7511fc/templates/definition/meter/fox-ess-h3-smart.yaml
  openwb: https://github.com/openWB/core/tree/d6a31f0d65/packages/modules/devices/fox_ess/fox_ess_h3_smart
  marlor: https://github.com/nathanmarlor/foxess_modbus/tree/94252f0
  tony: https://github.com/TonyM1958/HA-FoxESS-Modbus/tree/28fe6d3

registers:
  charge: {address: 37612, type: int16, sources: [evcc, openwb]}
  export: {address: 38814, type: int32, scale: 0.1, sources: [openwb, marlor]}
  ac: {address: 39134, type: int32, sources: [marlor, tony]}
  battery: {address: 39237, type: int32, sources: [evcc, openwb]}
  remote_control: {address: 46001, type: uint16, sources: [evcc, marlor]}
  timeout: {address: 46002, type: uint16, sources: [evcc, marlor]}
  power: {address: 46003, type: int32, sources: [evcc, marlor]}
  # Remote control does not stop at the owner's highest charge.
  most_charge: {address: 46610, type: uint16, sources: [marlor, tony]}
  least_charge: {address: 46611, type: uint16, sources: [marlor, tony]}

read:
  ac_w: ac
  battery_w: battery
  grid_w: -export
  charge_pct: charge
  least_charge_pct: least_charge
  most_charge_pct: most_charge

# The power goes first too, so that no older one takes effect.
take:
  - {timeout: timer_s}
  - {power: power_w}
  - {remote_control: 1}
set:
  - {power: power_w}
release:
  - {remote_control: 0}
