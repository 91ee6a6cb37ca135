package tidewell.sunspec;

import com.ghgande.j2mod.modbus.ModbusException;
import com.ghgande.j2mod.modbus.ModbusSlaveException;
import com.ghgande.j2mod.modbus.facade.ModbusTCPMaster;
import com.ghgande.j2mod.modbus.procimg.Register;
import com.ghgande.j2mod.modbus.procimg.SimpleRegister;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One device behind a Modbus TCP server. */
final class ModbusTcp implements Bus, AutoCloseable {
    private final InetSocketAddress server;
    private final int deviceId;
    private final int timeoutMillis;
    private @Nullable ModbusTCPMaster master;

    ModbusTcp(InetSocketAddress server, int deviceId, int timeoutMillis) {
        this.server = server;
        this.deviceId = deviceId;
        this.timeoutMillis = timeoutMillis;
    }

    @Override
    public boolean connected() {
        return master != null;
    }

    @Override
    public void connect() throws IOException {
        close();
        var dialled = new ModbusTCPMaster(server.getHostString(), server.getPort(), timeoutMillis, false);
        try {
            dialled.connect();
        } catch (Exception problem) {
            throw new IOException("no connection: " + problem.getMessage(), problem);
        }
        // The library counts attempts. A second one could carry a setpoint past its deadline.
        dialled.setRetries(1);
        master = dialled;
    }

    /** Another device behind the same server. It shares the connection, since some servers take only one. */
    Bus beside(int otherId) {
        return new Bus() {
            @Override
            public boolean connected() {
                return ModbusTcp.this.connected();
            }

            @Override
            public void connect() throws IOException {
                ModbusTcp.this.connect();
            }

            @Override
            public int[] read(int address, int count) throws IOException {
                return readFrom(otherId, address, count);
            }

            @Override
            public void write(int address, int... values) throws IOException {
                throw new IOException("it is only read");
            }
        };
    }

    @Override
    public int[] read(int address, int count) throws IOException {
        return readFrom(deviceId, address, count);
    }

    private int[] readFrom(int id, int address, int count) throws IOException {
        try {
            Register[] registers = master().readMultipleRegisters(id, address, count);
            if (registers.length != count) {
                throw new ModbusException("the answer has " + registers.length + " registers of " + count);
            }
            return Arrays.stream(registers).mapToInt(Register::toUnsignedShort).toArray();
        } catch (ModbusException | RuntimeException problem) {
            throw failure("reading", address, problem);
        }
    }

    @Override
    public void write(int address, int... values) throws IOException {
        try {
            master().writeMultipleRegisters(
                            deviceId,
                            address,
                            Arrays.stream(values).mapToObj(SimpleRegister::new).toArray(Register[]::new));
        } catch (ModbusException | RuntimeException problem) {
            throw failure("writing", address, problem);
        }
    }

    private ModbusTCPMaster master() throws IOException {
        if (master == null) {
            throw new IOException("not connected");
        }
        return master;
    }

    private IOException failure(String action, int address, Exception problem) {
        String message = action + " register " + address + " failed: " + problem.getMessage();
        if (problem instanceof ModbusSlaveException refusal) {
            return new Refusal(message, refusal.getType());
        }
        close();
        return new IOException(message, problem);
    }

    @Override
    public void close() {
        if (master != null) {
            master.disconnect();
            master = null;
        }
    }
}
