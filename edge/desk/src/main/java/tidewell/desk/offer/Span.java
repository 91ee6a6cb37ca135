package tidewell.desk.offer;

import tidewell.protocol.Award;

/** A power that counts one way for some time, in seconds of UTC. */
public record Span(long fromSecond, long untilSecond, Way way, double kw) {
    /** Whether it has any part of the quarter-hour that begins then. */
    boolean touches(long quarterSecond, Way wanted) {
        return way == wanted && fromSecond < quarterSecond + Award.QUARTER_SECONDS && untilSecond > quarterSecond;
    }

    /** A pool's cover counts a limit or a trade from so long before it begins. */
    Span asCoverSeesIt() {
        return new Span(fromSecond - Award.COVER_MINUTES * 60L, untilSecond, way, kw);
    }
}
