package tidewell.node.oncall;

/** Which Tidewell this is. */
public final class Release {
    public static final String VERSION = "0.9.0";

    private Release() {}
}
