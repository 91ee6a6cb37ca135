package tidewell.iec104;

import java.util.List;

/** One pool as masters see it. Several may share a common address. */
record Outstation(Plant.Pool pool, int commonAddress, List<Binding> bindings) {}
