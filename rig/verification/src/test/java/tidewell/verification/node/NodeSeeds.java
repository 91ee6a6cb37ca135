package tidewell.verification.node;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import tidewell.verification.machine.Rewiring;
import tidewell.verification.machine.VirtualHeap;
import tidewell.verification.machine.VirtualJdk;
import tidewell.verification.world.Run;

/** Runs seeds of the {@link NodeWorld}, on a copy of the product's classes whose calls of the JDK are in virtual time. */
public final class NodeSeeds implements LongFunction<Run> {
    public static final NodeSeeds SHIPPED = new NodeSeeds(Optional.empty());

    private final Method world;
    private final Method transitions;

    /** A class that is in {@code changedClasses} takes the place of the product's. */
    public NodeSeeds(Optional<Path> changedClasses) {
        var loader = new Rewiring(List.of(VirtualJdk.class, VirtualHeap.class, CommandChecker.class), changedClasses);
        try {
            world = loader.loadClass(NodeWorld.class.getName()).getMethod("run", long.class, boolean.class);
            transitions = loader.loadClass(TransitionWorld.class.getName()).getMethod("run", long.class);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("the world cannot be loaded", e);
        }
    }

    @Override
    public Run apply(long seed) {
        return run(world, seed, false);
    }

    public Run inMarkets(long seed) {
        return run(world, seed, true);
    }

    /** A seed of the {@link TransitionWorld}. */
    public Run withTransitions(long seed) {
        return run(transitions, seed);
    }

    private static Run run(Method method, Object... seedAndMore) {
        try {
            return (Run) method.invoke(null, seedAndMore);
        } catch (IllegalAccessException | InvocationTargetException e) {
            throw new IllegalStateException("seed " + seedAndMore[0] + " broke the world itself", e);
        }
    }
}
