package tidewell.drill.local;

import java.io.IOException;

/** Something done to a process or a folder. */
interface Step<T> {
    void apply(T subject) throws IOException;
}
