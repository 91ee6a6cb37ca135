package tidewell.modbus.driver;

import com.ghgande.j2mod.modbus.ModbusException;
import com.ghgande.j2mod.modbus.ModbusSlaveException;
import com.ghgande.j2mod.modbus.io.ModbusTCPTransport;
import com.ghgande.j2mod.modbus.msg.ExceptionResponse;
import com.ghgande.j2mod.modbus.msg.ModbusRequest;
import com.ghgande.j2mod.modbus.msg.ModbusResponse;
import com.ghgande.j2mod.modbus.msg.ReadInputRegistersRequest;
import com.ghgande.j2mod.modbus.msg.ReadInputRegistersResponse;
import com.ghgande.j2mod.modbus.msg.ReadMultipleRegistersRequest;
import com.ghgande.j2mod.modbus.msg.ReadMultipleRegistersResponse;
import com.ghgande.j2mod.modbus.msg.WriteMultipleRegistersRequest;
import com.ghgande.j2mod.modbus.msg.WriteSingleRegisterRequest;
import com.ghgande.j2mod.modbus.procimg.InputRegister;
import com.ghgande.j2mod.modbus.procimg.Register;
import com.ghgande.j2mod.modbus.procimg.SimpleRegister;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One device behind a Modbus TCP server. */
public final class ModbusTcp implements Bus, AutoCloseable {
    private static final int MAX_TRANSACTION = Short.MAX_VALUE;

    private record Line(Socket socket, ModbusTCPTransport transport) {}

    private final InetSocketAddress server;
    private final int deviceId;
    private final int timeoutMillis;
    private final int connectPauseMillis;
    private @Nullable Line line;
    private int transaction;

    /** @param connectPauseMillis for a server that drops what comes in the first moments of a connection */
    public ModbusTcp(InetSocketAddress server, int deviceId, int timeoutMillis, int connectPauseMillis) {
        this.connectPauseMillis = connectPauseMillis;
        this.server = server;
        this.deviceId = deviceId;
        this.timeoutMillis = timeoutMillis;
    }

    @Override
    public boolean connected() {
        return line != null;
    }

    @Override
    public void connect() throws IOException {
        close();
        var socket = new Socket();
        try {
            // After an orderly close the system would go on sending a setpoint that was given up, for minutes.
            socket.setSoLinger(true, 0);
            socket.setTcpNoDelay(true);
            socket.connect(new InetSocketAddress(server.getHostString(), server.getPort()), timeoutMillis);
            if (connectPauseMillis > 0) {
                Thread.sleep(connectPauseMillis);
            }
        } catch (InterruptedException stopped) {
            socket.close();
            Thread.currentThread().interrupt();
            throw new IOException("it was stopped", stopped);
        } catch (IOException problem) {
            socket.close();
            throw new IOException("no connection: " + problem.getMessage(), problem);
        }
        line = new Line(socket, new ModbusTCPTransport(socket));
        line.transport().setTimeout(timeoutMillis);
    }

    /** Another device behind the same server. It shares the connection, since some servers take only one. */
    public Bus beside(int otherId) {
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

    @Override
    public int[] readInputs(int address, int count) throws IOException {
        return read(deviceId, address, count, new ReadInputRegistersRequest(address, count));
    }

    private int[] readFrom(int id, int address, int count) throws IOException {
        return read(id, address, count, new ReadMultipleRegistersRequest(address, count));
    }

    private int[] read(int id, int address, int count, ModbusRequest request) throws IOException {
        try {
            ModbusResponse response = ask(id, request);
            InputRegister[] registers = response instanceof ReadInputRegistersResponse inputs
                    ? inputs.getRegisters()
                    : ((ReadMultipleRegistersResponse) response).getRegisters();
            if (registers.length != count) {
                throw new ModbusException("the answer has " + registers.length + " registers of " + count);
            }
            return Arrays.stream(registers)
                    .mapToInt(InputRegister::toUnsignedShort)
                    .toArray();
        } catch (ModbusException | RuntimeException problem) {
            throw failure("reading", address, problem);
        }
    }

    @Override
    public void write(int address, int... values) throws IOException {
        try {
            Register[] registers =
                    Arrays.stream(values).mapToObj(SimpleRegister::new).toArray(Register[]::new);
            ask(deviceId, new WriteMultipleRegistersRequest(address, registers));
        } catch (ModbusException | RuntimeException problem) {
            throw failure("writing", address, problem);
        }
    }

    @Override
    public void writeOne(int address, int value) throws IOException {
        try {
            ask(deviceId, new WriteSingleRegisterRequest(address, new SimpleRegister(value)));
        } catch (ModbusException | RuntimeException problem) {
            throw failure("writing", address, problem);
        }
    }

    /** It is sent once. A second attempt could carry a setpoint past its deadline. */
    private ModbusResponse ask(int id, ModbusRequest request) throws IOException, ModbusException {
        if (line == null) {
            throw new IOException("not connected");
        }
        transaction = transaction % MAX_TRANSACTION + 1;
        request.setUnitID(id);
        request.setTransactionID(transaction);
        line.transport().writeRequest(request);
        ModbusResponse response = line.transport().readResponse();
        if (response instanceof ExceptionResponse refusal) {
            throw new ModbusSlaveException(refusal.getExceptionCode());
        }
        if (response.getTransactionID() != transaction || response.getFunctionCode() != request.getFunctionCode()) {
            throw new ModbusException("the answer is to another request");
        }
        return response;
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
        if (line != null) {
            try {
                line.socket().close();
            } catch (IOException _) {
                // It is given up either way.
            }
            line = null;
        }
    }
}
