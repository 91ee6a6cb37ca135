package tidewell.web;

import tidewell.web.ClientHeap.Kind;

/** The heap that large requests may use together. They pay as their bytes arrive, so a mere promise holds nothing. */
final class MemoryBudget {
    private final long maxBytes;
    private final ClientHeap heap;
    private long heldBytes;

    MemoryBudget(long maxBytes, ClientHeap heap) {
        this.heap = heap;
        this.maxBytes = maxBytes;
    }

    /** One request's part. */
    final class Share implements AutoCloseable {
        private long bytes;

        /** A request that is refused gives its part back in the same step, so that of several rivals one gets through. */
        void grow(long more) {
            synchronized (MemoryBudget.this) {
                if (heldBytes + more <= maxBytes && heap.hasRoom(Kind.UPLOADS, more)) {
                    heap.add(Kind.UPLOADS, more);
                    heldBytes += more;
                    bytes += more;
                    return;
                }
                boolean neverFits = bytes + more > maxBytes;
                close();
                throw neverFits
                        ? new HttpException(
                                413,
                                "this request needs more than the " + (maxBytes >> 20)
                                        + " MiB of memory that this node has for uploads: split it, or raise -Xmx")
                        : HttpException.unavailable("this node's memory for uploads is in use: try again");
            }
        }

        @Override
        public void close() {
            synchronized (MemoryBudget.this) {
                heap.add(Kind.UPLOADS, -bytes);
                heldBytes -= bytes;
                bytes = 0;
            }
        }
    }
}
