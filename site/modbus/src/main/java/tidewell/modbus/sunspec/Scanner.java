package tidewell.modbus.sunspec;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tidewell.modbus.driver.Bus;

/** Finds a device's SunSpec models. A scan is whole or fails, since a model that it missed would change what counts. */
final class Scanner {
    private static final List<Integer> BASE_ADDRESSES = List.of(40_000, 50_000, 0);
    private static final int[] MARKER = {'S' << 8 | 'u', 'n' << 8 | 'S'};
    private static final int END = 0xFFFF;
    private static final int HEADER_REGISTERS = 2;
    private static final int MAX_MODELS = 200;

    /** @param registers with the header */
    record Place(int model, int address, int registers) {
        boolean isHeaderOf(int[] block) {
            return block[0] == model && HEADER_REGISTERS + block[1] == registers;
        }
    }

    private final Bus bus;
    /** Only the one that had the marker, once that is known, since each silent one costs a timeout. */
    private List<Integer> bases = BASE_ADDRESSES;

    Scanner(Bus bus) {
        this.bus = bus;
    }

    Device scan() throws IOException {
        var places = new ArrayList<Place>();
        int address = base() + MARKER.length;
        while (address < END) {
            int[] header = pairOrEnd(bus, address);
            if (isEnd(header)) {
                break;
            } else if (places.size() == MAX_MODELS) {
                throw new IOException("its register map has over " + MAX_MODELS + " models");
            }
            places.add(new Place(header[0], address, HEADER_REGISTERS + header[1]));
            address += places.getLast().registers();
        }
        return new Device(bus, places, address);
    }

    private int base() throws IOException {
        IOException failure = null;
        for (int base : bases) {
            if (!bus.connected()) {
                bus.connect();
            }
            try {
                if (Arrays.equals(pairOrEnd(bus, base), MARKER)) {
                    bases = List.of(base);
                    return base;
                }
            } catch (IOException unanswered) {
                failure = failure == null ? unanswered : failure;
            }
        }
        if (failure != null) {
            throw failure;
        }
        bases = BASE_ADDRESSES;
        throw new IOException(
                "it has no SunSpec marker at register 40000, 50000 or 0. Switch SunSpec on, and check its Modbus id");
    }

    static boolean endsAt(Bus bus, int address) throws IOException {
        return address >= END || isEnd(pairOrEnd(bus, address));
    }

    private static boolean isEnd(int[] header) {
        return header[0] == END || header[0] == 0;
    }

    /** Some devices have no end marker, and refuse to be read there. */
    private static int[] pairOrEnd(Bus bus, int address) throws IOException {
        try {
            return bus.read(address, HEADER_REGISTERS);
        } catch (Bus.Refusal refusal) {
            if (!refusal.isNoSuchRegister()) {
                throw refusal;
            }
            return new int[] {END, 0};
        }
    }
}
