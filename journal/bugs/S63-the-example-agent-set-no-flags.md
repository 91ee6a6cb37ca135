# S63: The example agent set no flags

**Showed.** Its battery could give power at rest, or go on with a setpoint while it was out of reach, and no record said so. A statement's bounds then left that energy out.

**Cause.** The [rule for uncounted energy](../decisions/uncounted-energy.md) was built into the Java agent only.

**Fix.** The example watches its counter at rest, states what an unread inverter may have given, and flags a release that failed. The flags go into spare bits of its journal's entries, so the format is the same.

**Test.** Three tests of flags in `examples/agent/test_agent.py`, each through a reboot.
