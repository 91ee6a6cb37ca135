package tidewell.node.runtime;

import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import tidewell.web.ForwardingIo;

/**
 * Looks at its sockets at most once in a gap, so that thousands of small reports cost one wake-up and not one each.
 * Work handed to the thread, such as a command to send, is done at once, and waits behind no reading.
 */
final class PacedIo extends ForwardingIo {
    private static final int MANY_SOCKETS = 9;

    /** Timers that are closer together share a wake-up. */
    private static final long TIMER_GRAIN_NANOS = 2_000_000;

    private static final IoHandlerContext AT_ONCE = new IoHandlerContext() {
        @Override
        public boolean canBlock() {
            return false;
        }

        @Override
        public long delayNanos(long nowNanos) {
            return 0;
        }

        @Override
        public long deadlineNanos() {
            return 0;
        }
    };

    private final long gapNanos;
    private long nextLookNanos = System.nanoTime();
    private volatile @Nullable Thread resting;

    private PacedIo(IoHandler sockets, Duration gap) {
        super(sockets);
        this.gapNanos = gap.toNanos();
    }

    static IoHandlerFactory around(IoHandlerFactory transport, Duration gap) {
        return gap.isZero() ? transport : executor -> new PacedIo(transport.newHandler(executor), gap);
    }

    @Override
    public int run(IoHandlerContext context) {
        // Set before the check for work, so that work which comes after the check finds a thread to wake.
        resting = Thread.currentThread();
        if (context.canBlock()) {
            long beforeNanos = System.nanoTime();
            long timerNanos = Math.max(TIMER_GRAIN_NANOS, context.delayNanos(beforeNanos));
            LockSupport.parkNanos(Math.min(nextLookNanos - beforeNanos, timerNanos));
        }
        resting = null;
        long nowNanos = System.nanoTime();
        if (nowNanos - nextLookNanos < 0) {
            return 0;
        }
        nextLookNanos = nowNanos + gapNanos;
        int handled = super.run(context);
        // The kernel checks each socket that was ready once more at the next look.
        // That is cheap while it is in the cache.
        return handled >= MANY_SOCKETS && context.canBlock() ? handled + super.run(AT_ONCE) : handled;
    }

    @Override
    public void wakeup() {
        Thread thread = resting;
        if (thread != null) {
            LockSupport.unpark(thread);
        }
        super.wakeup();
    }
}
