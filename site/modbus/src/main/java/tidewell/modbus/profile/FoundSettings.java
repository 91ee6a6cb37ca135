package tidewell.modbus.profile;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidewell.common.Durable;
import tidewell.common.Numbers;
import tidewell.common.Yaml;

/**
 * The owner's settings that a setpoint writes over, from before the first such write until they are back. They are in a file
 * meanwhile, since the next agent would take a dead one's setpoint for them.
 */
public final class FoundSettings {
    private record Saved(Map<Integer, Yaml> values) {}

    private final @Nullable Path file;
    private final List<Register> registers;

    /** Empty while the inverter itself has them. */
    private final Map<Integer, Double> byAddress = new TreeMap<>();

    /** @param file null for a driver that only reads */
    public FoundSettings(@Nullable Path file, Profile profile) {
        this.file = file;
        registers = profile.allParts()
                .filter(part -> part.variable() == Write.Variable.AS_FOUND)
                .map(Write.Part::register)
                .toList();
        if (file != null && Files.exists(file)) {
            Yaml.read(file)
                    .as(Saved.class)
                    .values()
                    .forEach((address, value) -> byAddress.put(address, value.number(Integer.MIN_VALUE, 0xFFFF_FFFFL)));
        }
    }

    List<Register> registers() {
        return registers;
    }

    /** What that register would hold without the agent. */
    double value(Register register, RegisterImage image) {
        return registers.contains(register)
                ? byAddress.getOrDefault(register.address(), image.get(register))
                : image.get(register);
    }

    /** Before each setpoint. Only the first since they were back waits for the disk. */
    void keep(RegisterImage image) throws IOException {
        if (registers.stream().allMatch(register -> byAddress.containsKey(register.address()))) {
            return;
        }
        var found = new TreeMap<Integer, Double>();
        for (Register register : registers) {
            double value = value(register, image);
            if (Double.isNaN(value)) {
                throw new IOException("it does not show its setting " + register.name() + ", which is to be put back");
            }
            found.put(register.address(), value);
        }
        if (file != null) {
            String values = found.entrySet().stream()
                    .map(entry -> entry.getKey() + ": " + Numbers.plain(entry.getValue()))
                    .collect(Collectors.joining(", ", "values: {", "}\n"));
            Durable.write(Path.of(file + ".new"), values.getBytes(StandardCharsets.UTF_8), file);
        }
        byAddress.putAll(found);
    }

    /** While it is released. From then on the owner may change them. */
    void forgetIfBack(RegisterImage image) throws IOException {
        if (!byAddress.isEmpty() && registers.stream().allMatch(each -> image.has(each, value(each, image)))) {
            if (file != null) {
                Files.deleteIfExists(file);
            }
            byAddress.clear();
        }
    }
}
