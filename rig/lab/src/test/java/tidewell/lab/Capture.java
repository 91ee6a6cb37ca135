package tidewell.lab;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tidewell.planner.Planner;
import tidewell.protocol.ReportRow;
import tidewell.protocol.ReportRows;
import tidewell.protocol.unit.Report;

/** Every call that one replica's planner got in a trial, with reports as they were on the wire. */
final class Capture implements InvocationHandler {
    private static final List<Field> SCALARS = Report.getDescriptor().getFields().stream()
            .filter(field -> field.getJavaType() != FieldDescriptor.JavaType.MESSAGE)
            .flatMap(field -> accessor("get", field).map(get -> new Field(field, accessor("has", field), get)).stream())
            .toList();

    sealed interface Call {
        /** In the scenario's time. */
        long atMillis();
    }

    @SuppressWarnings("ArrayRecordComponent")
    record Heard(long atMillis, byte[] padded, long heardMillis) implements Call {}

    record Other(long atMillis, Method method, List<Object> arguments) implements Call {}

    private record Field(FieldDescriptor descriptor, Optional<Method> has, Method get) {}

    final List<Call> calls = new ArrayList<>();
    final Planner planner = Planner.create();
    private final LongSupplier clock;

    private Capture(LongSupplier clock) {
        this.clock = clock;
    }

    /** Of a pool with these keys of a recipe, and no node that restarts. */
    static List<Capture> ofReplicas(String keys) {
        PoolCase pool = Hearing.pool(keys);
        List<Capture> captures = new ArrayList<>();
        // A replica makes its planner when it comes to lead, which may be before the trial is whole or after.
        var clock = new AtomicReference<LongSupplier>(() -> Long.MIN_VALUE);
        var trial = new Trial(pool, pool.settings(), () -> {
            captures.add(new Capture(() -> requireNonNull(clock.get()).getAsLong()));
            return (Planner) Proxy.newProxyInstance(
                    Planner.class.getClassLoader(), new Class<?>[] {Planner.class}, captures.getLast());
        });
        clock.set(trial::nowMillis);
        trial.runPastTheLastTarget(pool.settings().getPeriodMs());
        return captures;
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] given)
            throws ReflectiveOperationException {
        List<Object> arguments = given == null ? List.of() : List.of(given);
        calls.add(
                method.getName().equals("heard")
                        ? new Heard(
                                clock.getAsLong(), encode((ReportRow) arguments.getFirst()), (Long) arguments.getLast())
                        : new Other(clock.getAsLong(), method, arguments));
        if (calls.getLast() instanceof Other) {
            readWaitingReports(planner);
        }
        return method.invoke(planner, given);
    }

    /** Reports wait for a full batch, and the next call would be charged for them. */
    static void readWaitingReports(Planner planner) {
        planner.learn(0, 0, ByteString.EMPTY, 0);
    }

    static Report report(ReportRow row) throws ReflectiveOperationException {
        Report.Builder report = Report.newBuilder().addAllRecords(row.toRecords());
        if (row.hasOpenRecord()) {
            report.setOpenRecord(row.getOpenRecord().toRecord());
        }
        for (Field field : SCALARS) {
            if (field.has.isEmpty() || (Boolean) field.has.get().invoke(row)) {
                report.setField(field.descriptor, field.get.invoke(row));
            }
        }
        return report.build();
    }

    private static byte[] encode(ReportRow row) throws ReflectiveOperationException {
        byte[] bytes = report(row).toByteArray();
        return Arrays.copyOf(bytes, bytes.length + ReportRows.PADDING_BYTES);
    }

    private static Optional<Method> accessor(String verb, FieldDescriptor field) {
        return Arrays.stream(ReportRow.class.getMethods())
                .filter(method -> method.getName().equalsIgnoreCase(verb + field.getJsonName()))
                .findAny();
    }
}
