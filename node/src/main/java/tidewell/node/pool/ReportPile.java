package tidewell.node.pool;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tidewell.node.mqtt.ClientLink;

/**
 * Small messages of reports, end to end. They wait for a tick, and are then read on another core. As objects, each would be
 * copied by the collector, and would cost its reader four waits for memory.
 */
final class ReportPile {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    // What comes before each message.
    private static final int READ_MILLIS = 0;
    private static final int SIZE = 8;
    private static final int HEAD_BYTES = 16;

    private byte[] bytes;
    private ClientLink[] links;
    private int usedBytes;
    private int count;

    ReportPile(int expectedCount, int expectedBytes) {
        bytes = new byte[expectedBytes];
        links = new ClientLink[expectedCount];
    }

    void put(ClientLink link, ByteString payload, long readMillis) {
        int end = usedBytes + HEAD_BYTES + payload.size();
        if (end > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * end);
        }
        if (count == links.length) {
            links = Arrays.copyOf(links, 2 * count + 1);
        }
        LONGS.set(bytes, usedBytes + READ_MILLIS, readMillis);
        LONGS.set(bytes, usedBytes + SIZE, (long) payload.size());
        payload.copyTo(bytes, usedBytes + HEAD_BYTES);
        usedBytes = end;
        links[count++] = link;
    }

    int count() {
        return count;
    }

    int bytes() {
        return usedBytes;
    }

    List<Inbox.Item> items() {
        var items = new ArrayList<Inbox.Item>(count);
        for (int at = 0; at < usedBytes; ) {
            int size = (int) (long) LONGS.get(bytes, at + SIZE);
            var payload = UnsafeByteOperations.unsafeWrap(bytes, at + HEAD_BYTES, size);
            items.add(new Inbox.Reported(links[items.size()], payload, (long) LONGS.get(bytes, at + READ_MILLIS)));
            at += HEAD_BYTES + size;
        }
        return items;
    }
}
