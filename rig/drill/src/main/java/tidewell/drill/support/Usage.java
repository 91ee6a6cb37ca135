package tidewell.drill.support;

import java.time.Duration;

/** What a node has used so far, over all its incarnations. */
public record Usage(Duration cpuTime, long peakResidentMib, long diskBytes) {}
