# S18: A Modbus write that was given up arrived 54 s later

Found by: a tester of the libraries.

**Showed.** With a real agent, and an inverter whose network dropped out. An old setpoint of +3 kW replaced a newer one of -3 kW.

**Cause.** j2mod closes its socket in an orderly way, so Linux went on sending what was in it.

**Fix.** The agent owns the socket, and closes it with a reset. j2mod still encodes.

**Cost.** None.

**Test.** `ModbusTcpTest`.
