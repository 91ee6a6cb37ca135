package tidewell.node.pool;

import com.google.protobuf.UnsafeByteOperations;
import java.util.AbstractList;
import java.util.Arrays;
import tidewell.node.mqtt.ClientLink;

/**
 * Small messages of reports, end to end. They wait for a tick, and are then read on another core. As objects, each would be
 * copied by the collector, and would cost its reader four waits for memory.
 */
final class Pile extends AbstractList<Inbox.Item> {
    private byte[] bytes;
    private ClientLink[] links;
    private long[] readMillis;
    private int[] ends;
    private int size;

    Pile(int expectedMessages, int expectedBytes) {
        bytes = new byte[expectedBytes];
        links = new ClientLink[expectedMessages];
        readMillis = new long[expectedMessages];
        ends = new int[expectedMessages];
    }

    void put(Inbox.Reported message) {
        int start = bytes();
        int end = start + message.payload().size();
        if (end > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * end);
        }
        if (size == links.length) {
            links = Arrays.copyOf(links, 2 * size + 1);
            readMillis = Arrays.copyOf(readMillis, links.length);
            ends = Arrays.copyOf(ends, links.length);
        }
        message.payload().copyTo(bytes, start);
        links[size] = message.link();
        readMillis[size] = message.readMillis();
        ends[size++] = end;
    }

    int bytes() {
        return startOf(size);
    }

    private int startOf(int index) {
        return index == 0 ? 0 : ends[index - 1];
    }

    @Override
    public Inbox.Item get(int index) {
        int start = startOf(index);
        return new Inbox.Reported(
                links[index], UnsafeByteOperations.unsafeWrap(bytes, start, ends[index] - start), readMillis[index]);
    }

    @Override
    public int size() {
        return size;
    }
}
