package tidewell.modbus.profile;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tidewell.modbus.driver.Bus;

/** A device's registers as they were last read or written. */
final class RegisterImage {
    private static final int MAX_WORDS_A_REQUEST = 125;

    /** What one request reads. */
    record Block(List<Register> registers) {
        int first() {
            return registers.getFirst().first();
        }

        int end() {
            return registers.stream().mapToInt(Register::end).max().orElseThrow();
        }
    }

    private final Bus bus;
    private final boolean singleWrites;
    private final Map<Register, int[]> words = new HashMap<>();

    RegisterImage(Bus bus, boolean singleWrites) {
        this.bus = bus;
        this.singleWrites = singleWrites;
    }

    /** Only neighbours share a request, since many devices refuse one that spans an address which they lack. */
    static List<Block> blocks(Stream<Register> registers) {
        var blocks = new ArrayList<Block>();
        registers
                .distinct()
                .sorted(Comparator.comparing(Register::table).thenComparingInt(Register::first))
                .forEachOrdered(register -> {
                    if (blocks.isEmpty() || !continues(blocks.getLast(), register)) {
                        blocks.add(new Block(new ArrayList<>()));
                    }
                    blocks.getLast().registers().add(register);
                });
        return blocks;
    }

    private static boolean continues(Block block, Register register) {
        return block.registers().getFirst().table() == register.table()
                && register.first() <= block.end()
                && register.end() - block.first() <= MAX_WORDS_A_REQUEST;
    }

    void read(Block block) throws IOException {
        int count = block.end() - block.first();
        int[] read = block.registers().getFirst().table() == Register.Table.INPUT
                ? bus.readInputs(block.first(), count)
                : bus.read(block.first(), count);
        for (Register register : block.registers()) {
            words.put(
                    register,
                    Arrays.copyOfRange(read, register.first() - block.first(), register.end() - block.first()));
        }
    }

    /** NaN if it is not known. */
    double get(Register register) {
        int[] known = words.get(register);
        return known == null ? Double.NaN : register.decode(known);
    }

    boolean has(Register register, double value) {
        return Arrays.equals(words.get(register), register.encode(value));
    }

    /** @param values by neighbouring registers, in their order */
    void write(Map<Register, Double> values) throws IOException {
        int address = values.keySet().iterator().next().address();
        int[] request = values.entrySet().stream()
                .flatMapToInt(entry -> Arrays.stream(entry.getKey().encode(entry.getValue())))
                .toArray();
        // A write that seems to fail may have taken effect. Only flash needs to be remembered, to spare it.
        values.keySet().stream().filter(Register::flash).forEach(words::remove);
        if (request.length == 1 && singleWrites) {
            bus.writeOne(address, request[0]);
        } else {
            bus.write(address, request);
        }
        values.forEach((register, value) -> {
            if (register.flash()) {
                words.put(register, register.encode(value));
            }
        });
    }
}
