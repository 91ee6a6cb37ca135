package tidewell.checker;

/** The five promises of the product. */
public enum Promise {
    DURABLE("1", "Accepted targets are kept"),
    FENCED("2", "Commands apply in order, and never under a fenced-out token"),
    ACCOUNTED("3", "Every target is allocated, or the operator is told in time"),
    SETTLED("4", "Every command and delivery is in the settlement record, once"),
    MAJORITY("5", "A node that is cut off from the majority dispatches nothing");

    private final String number;
    private final String wording;

    Promise(String number, String wording) {
        this.number = number;
        this.wording = wording;
    }

    public String number() {
        return number;
    }

    public String wording() {
        return wording;
    }
}
