package tidewell.dashboard;

import java.util.List;

/** What one node knows. Times are ages, so that neither nodes nor browsers need to agree on the clock. */
public record NodeView(int node, List<PoolView> pools, List<NoticeView> notices, Site.Readiness readiness) {}
