package tidewell.dispatch.status;

/** Why a pool does not cover one direction. The first that holds is the one given. */
public enum LackOfCover {
    /** Without its worst failure domain it has too little power for the target or an award, whatever the charge. */
    POWER,
    /** Its units are too slow to reach an award by the deadline. */
    SPEED,
    /** Their charge would not hold an award for as long as it takes to trade energy. */
    CHARGE,
    /** It is quick enough only if its idle units are awake, which no load has shown yet. */
    UNTESTED
}
