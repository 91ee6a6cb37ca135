package tidewell.drill.local;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** The command lines of a drill's nodes and simulators. {@code optionsFor} gives further JVM options for each command. */
public final class Jvms {
    private static final int MAX_GC_THREADS = 4;
    /** With no core to spare, the optimising compiler and G1's threads cost more during a drill than they save. */
    private static final List<String> WITHOUT_BACKGROUND_WORK = List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");

    /** Real batteries do not slow down when a node is busy, so it is the nodes that must bear a full machine. */
    private static final List<String> BEHIND_SIMULATORS = List.of("nice", "-n", "10");

    private final Sizing sizing;
    private final Heaps heaps;
    private final Function<String, List<String>> optionsFor;

    /** Refuses a fleet that the machine's memory cannot hold. */
    public Jvms(Sizing sizing, Function<String, List<String>> optionsFor) {
        this.sizing = sizing;
        this.optionsFor = optionsFor;
        heaps = Heaps.of(sizing);
    }

    public Jvms(Sizing sizing) {
        this(sizing, _ -> List.of());
    }

    public Sizing sizing() {
        return sizing;
    }

    ProcessBuilder node(List<String> arguments) {
        ProcessBuilder node = java(heaps.nodeMib(), List.of(), "TIDEWELL_NODE_JAVA_OPTS", arguments);
        if (sizing.mayStarveSimulators()) {
            node.command().addAll(0, BEHIND_SIMULATORS);
        }
        return node;
    }

    ProcessBuilder simulator(List<String> arguments) {
        long youngMib = heaps.simulatorYoungMib();
        var young = List.of(
                // Every unit is changed many times between two collections, so looking at it after each is wasted.
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:-G1UseConcRefinement",
                "-Xmn" + youngMib + "m",
                "-Xms" + (Heaps.BASE_MIB - Heaps.LEAST_YOUNG_MIB + youngMib) + "m");
        return java(heaps.simulatorMib(), young, "TIDEWELL_SIMULATOR_JAVA_OPTS", arguments);
    }

    private ProcessBuilder java(long heapMib, List<String> options, String optionsVariable, List<String> arguments) {
        var command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "@"
                        + Path.of(System.getProperty("tidewell.home", "."), "jvm.options")
                                .toAbsolutePath(),
                "-Xmx" + heapMib + "m",
                "-XX:ParallelGCThreads=" + Math.min(sizing.machine().cores(), MAX_GC_THREADS)));
        command.addAll(options);
        command.addAll(optionsFor.apply(arguments.getFirst()));
        AotCache.jvmOption().ifPresent(command::add);
        if (!sizing.machine().hasCoresToSpare()) {
            command.addAll(WITHOUT_BACKGROUND_WORK);
        }
        Stream.of(System.getenv().getOrDefault(optionsVariable, "").split("\\s+"))
                .filter(option -> !option.isEmpty())
                .forEach(command::add);
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), "tidewell.cli.Main"));
        command.addAll(arguments);
        return new ProcessBuilder(command);
    }
}
