package tidewell.verification.node;

import tidewell.verification.world.Weather;

/** The way from a home or a cloud to everything else. */
final class Line {
    private static final Weather USUAL = new Weather(20_000, 90_000, 0, 0, 0);

    Weather weather = USUAL;
    boolean heard = true;
    boolean hears = true;

    void mend() {
        weather = USUAL;
        heard = true;
        hears = true;
    }
}
