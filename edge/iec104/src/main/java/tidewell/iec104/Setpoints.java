package tidewell.iec104;

import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tidewell.dispatch.Answer;
import tidewell.web.identity.Identity;

/** Answers one master's setpoint commands. A positive confirmation means that a majority has the target on disk. */
final class Setpoints {
    /** Beyond one for each pool, as when a master sends faster than its pools accept. */
    static final int MAX_OVERTAKEN = 64;

    private static final int SELECT = 0x80;
    private static final int VALUE_AND_QUALIFIER_BYTES = Float.BYTES + 1;

    /** Beyond any pool, and far inside a long. */
    private static final double MAX_WATTS = 1e15;

    private final Session.Means means;
    private final Link link;
    private final Map<String, Setpoint> newest = new HashMap<>();
    private final Set<String> selected = new HashSet<>();
    private int open;

    Setpoints(Session.Means means, Link link) {
        this.means = means;
        this.link = link;
    }

    void command(Asdu command, Plant.Pool pool, Identity master) {
        boolean timed = command.type() == Asdu.TIMED_SETPOINT;
        var elements = command.elements(VALUE_AND_QUALIFIER_BYTES + (timed ? TimeTag.BYTES : 0));
        float kilowatts = elements.getFloat();
        boolean select = (elements.get() & SELECT) != 0;
        if (command.objectAddress() != Point.SETPOINT.address) {
            link.sendFirst(command.refused(Asdu.UNKNOWN_OBJECT_ADDRESS));
        } else if (command.plainCause() == Asdu.DEACTIVATION) {
            // A selection can be undone. An execution cannot.
            link.sendFirst(
                    selected.remove(pool.name())
                            ? command.mirrored(Asdu.DEACTIVATION_CONFIRMATION)
                            : command.refused(Asdu.DEACTIVATION_CONFIRMATION));
        } else {
            selected.remove(pool.name());
            objection(command, pool, master, kilowatts)
                    .or(() -> timed ? lateness(TimeTag.decode(elements), pool) : Optional.empty())
                    .ifPresentOrElse(reason -> refuse(command, pool, reason), () -> {
                        if (select) {
                            selected.add(pool.name());
                            link.sendFirst(command.mirrored(Asdu.CONFIRMATION));
                        } else {
                            execute(command, pool, kilowatts);
                        }
                    });
        }
    }

    void withdrawAll() {
        newest.values().forEach(Setpoint::withdraw);
        selected.clear();
    }

    private Optional<String> objection(Asdu command, Plant.Pool pool, Identity master, float kilowatts) {
        if (!master.mayOperate(pool.name())) {
            return Optional.of(master + " is not the pool's operator");
        }
        if (command.test()) {
            return Optional.of("its test bit is set");
        }
        if (!Float.isFinite(kilowatts)) {
            return Optional.of("its value is " + kilowatts);
        }
        if (link.provenMillis().isEmpty()) {
            return Optional.of("its age is unknown: on a new connection, wait for STARTDT to be confirmed");
        }
        return open >= newest.size() + MAX_OVERTAKEN ? Optional.of("too many setpoints are waiting") : Optional.empty();
    }

    private Optional<String> lateness(Optional<Instant> tag, Plant.Pool pool) {
        var now = means.wall();
        long limitMillis = pool.settings().getDeadlineMs();
        return tag.filter(sent -> Duration.between(sent, now).abs().toMillis() <= limitMillis)
                        .isPresent()
                ? Optional.empty()
                : Optional.of("its time tag (%s) is not within %d ms of %s: send UTC, and check both clocks"
                        .formatted(tag.map(Instant::toString).orElse("invalid"), limitMillis, now));
    }

    private void execute(Asdu command, Plant.Pool pool, float kilowatts) {
        long watts = pool.sign() * Math.round(Math.clamp(kilowatts * 1e3, -MAX_WATTS, MAX_WATTS));
        var setpoint = new Setpoint(
                means,
                pool.settings(),
                watts,
                link.provenMillis().orElseThrow(),
                answer -> answered(command, pool, answer));
        Optional.ofNullable(newest.put(pool.name(), setpoint)).ifPresent(Setpoint::withdraw);
        open++;
        setpoint.takeSeq();
    }

    private void answered(Asdu command, Plant.Pool pool, Answer answer) {
        open--;
        switch (answer) {
            case Answer.Accepted _ -> {
                link.sendFirst(command.mirrored(Asdu.CONFIRMATION));
                link.sendFirst(command.mirrored(Asdu.TERMINATION));
            }
            case Answer.Refused refused -> refuse(command, pool, refused.reason());
            case Answer.Unknown unknown -> refuse(command, pool, unknown.reason());
        }
    }

    /** The protocol has no room for a reason, so it goes to the log. */
    private void refuse(Asdu command, Plant.Pool pool, String reason) {
        means.complaints().accept("a setpoint for " + pool.name() + " was not confirmed: " + reason);
        link.sendFirst(command.refused(Asdu.CONFIRMATION));
    }
}
