package tidewell.dashboard;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one node knows. Times are ages, so that neither nodes nor browsers need to agree on the clock.
 *
 * @param readiness a node of 0.4.0 gives none
 */
public record NodeView(int node, List<PoolView> pools, List<NoticeView> notices, Site.@Nullable Readiness readiness) {}
