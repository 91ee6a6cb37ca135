package tidewell.drill.local;

import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Notices a node's process that runs and has never answered. It counts looks, and none while a fault holds the node or it warms up. */
final class StartCheck {
    /** A second apart or more. A start takes two or three seconds. */
    static final int MOST_LOOKS = 10;

    private final LocalNode node;
    private final BooleanSupplier answers;
    private final BooleanSupplier warmsUp;
    private long pid;
    private int looks;
    private boolean judged;

    StartCheck(LocalNode node, BooleanSupplier answers) {
        this(node, answers, () -> false);
    }

    StartCheck(LocalNode node, BooleanSupplier answers, BooleanSupplier warmsUp) {
        this.warmsUp = warmsUp;
        this.node = node;
        this.answers = answers;
    }

    /** Gives a warning once for each such process. */
    Optional<String> look() {
        if (pid != node.pid()) {
            pid = node.pid();
            looks = 0;
            judged = false;
        }
        if (judged || !node.isRunning() || warmsUp.getAsBoolean()) {
            return Optional.empty();
        }
        judged = answers.getAsBoolean();
        if (judged || ++looks < MOST_LOOKS) {
            return Optional.empty();
        }
        judged = true;
        return Optional.of(
                "node %d has run for over %d s since its start, and has not answered".formatted(node.id(), MOST_LOOKS));
    }
}
