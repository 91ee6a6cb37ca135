package tidewell.drill.local;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** The processor time of another process. The JDK's reading moves in steps of 10 ms, which can be several rations. */
final class CpuClock {
    private static final MethodHandle CLOCK_OF_PROCESS = function("clock_getcpuclockid");
    private static final MethodHandle READ_CLOCK = function("clock_gettime");

    private CpuClock() {}

    /** Empty once the process has ended. */
    static OptionalLong nanos(long pid) {
        try (var arena = Arena.ofConfined()) {
            MemorySegment clock = arena.allocate(JAVA_INT);
            MemorySegment time = arena.allocate(JAVA_LONG, 2);
            if ((int) CLOCK_OF_PROCESS.invokeExact((int) pid, clock) != 0
                    || (int) READ_CLOCK.invokeExact(clock.get(JAVA_INT, 0), time) != 0) {
                return OptionalLong.empty();
            }
            return OptionalLong.of(
                    TimeUnit.SECONDS.toNanos(time.getAtIndex(JAVA_LONG, 0)) + time.getAtIndex(JAVA_LONG, 1));
        } catch (Throwable problem) {
            throw new IllegalStateException("cannot read the processor time of process " + pid, problem);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle function(String name) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS));
    }
}
