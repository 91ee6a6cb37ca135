package tidewell.verification.node;

import java.nio.file.Path;
import java.util.OptionalLong;
import tidewell.verification.world.Check;

/** Keeps a backup up to date, verifies it, and restores from it. */
final class Archivist {
    private final Town town;
    private int folders;
    private OptionalLong wholeSinceMicros = OptionalLong.empty();

    Archivist(Town town) {
        this.town = town;
    }

    /** Everything from before then is in the backup. Empty until one has ended well. */
    OptionalLong wholeSinceMicros() {
        return wholeSinceMicros;
    }

    /** Says whether it saved everything. One that fails must leave the folder as good as it was. */
    boolean backUp(Person person) {
        long begunMicros = town.timeline.nowMicros();
        boolean done = person.ask("backup " + folder()).done();
        town.count(done ? "backups" : "backups that failed");
        if (done) {
            wholeSinceMicros = OptionalLong.of(begunMicros);
        }
        if (wholeSinceMicros.isPresent()) {
            Person.Result verified = person.run("verify " + folder());
            town.timeline.require(
                    verified.done() || (!done && verified.text().contains("its record is not all here")),
                    Check.BACKED_UP,
                    "the backup does not verify: %s",
                    verified.text());
        }
        return done;
    }

    Path folder() {
        return town.folder.resolve("backup-" + folders);
    }

    /** A restored pool has another history than the folder's. */
    void beginAnew() {
        folders++;
        wholeSinceMicros = OptionalLong.empty();
    }
}
