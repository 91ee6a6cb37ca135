package tidewell.desk.offer;

/** A direction of power. Markets buy each apart. */
public enum Way {
    UP,
    DOWN
}
