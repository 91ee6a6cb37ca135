package tidewell.settlement.query;

import tidewell.common.Words;

/** What the record knows of a command's fate. */
public enum Outcome {
    /** It has a delivery record. */
    APPLIED,
    /** The unit's next record shows that it was not applied: it was refused, or never arrived. */
    REFUSED,
    /** Nothing has been heard yet, or the unit rebooted before it could close a record. */
    UNHEARD;

    private final String word = Words.of(this);

    public String word() {
        return word;
    }
}
