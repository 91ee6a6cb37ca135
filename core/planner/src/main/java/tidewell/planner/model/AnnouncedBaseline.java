package tidewell.planner.model;

/**
 * What a pool announces now: its total power under a target of zero, for one second that is its lead away.
 *
 * @param atSecond of UTC
 * @param errorWatts what the reserve sets aside each way for the error of such forecasts
 */
public record AnnouncedBaseline(long atSecond, long watts, long errorWatts) {}
