package tidewell.desk.record.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.web.identity.Identity;

class ReadersTest {
    @Test
    @Timeout(60)
    void clientsThatStopReadingKeepNoOtherQueryWaiting() throws InterruptedException {
        int stalled = 8;
        var readers = new Readers(QueryPace.FULL);
        var writing = new CountDownLatch(stalled);
        var client = new OutputStream() {
            @Override
            public void write(int value) {
                throw new AssertionError("answers are buffered");
            }

            @Override
            public void write(byte[] bytes, int offset, int length) throws InterruptedIOException {
                writing.countDown();
                try {
                    Thread.sleep(Long.MAX_VALUE);
                } catch (InterruptedException ended) {
                    throw new InterruptedIOException();
                }
            }
        };
        var threads = Executors.newVirtualThreadPerTaskExecutor();
        for (int i = 0; i < stalled; i++) {
            var _ = threads.submit(() -> {
                readers.run(Identity.LOCAL, () -> false, 1 << 20, client, out -> out.write(new byte[1 << 20]));
                return null;
            });
        }
        try {
            assertThat(writing.await(30, TimeUnit.SECONDS)).isTrue();
        } finally {
            threads.shutdownNow();
        }
    }
}
