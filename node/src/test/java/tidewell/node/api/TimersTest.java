package tidewell.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.notices.NoticeOutlet;
import tidewell.dispatch.notices.NoticeWatchdog;
import tidewell.protocol.Clock;
import tidewell.protocol.log.Notice;
import tidewell.testkit.VirtualTime;

class TimersTest {
    @Test
    void onePoolsExceptionStopsNoOtherPoolsTimer() throws InterruptedException {
        var time = new VirtualTime(0);
        Clock failing = new Clock() {
            @Override
            public long nowMillis() {
                if (time.nowMillis() > 0) {
                    throw new IllegalStateException("a bug");
                }
                return 0;
            }

            @Override
            public long wallMicros() {
                return 0;
            }
        };
        var warnings = new ArrayList<Notice>();
        var failures = new ArrayList<Throwable>();
        var watchdogs = List.of(
                new NoticeWatchdog(failing, new NoticeOutlet(0, time, _ -> {})),
                new NoticeWatchdog(time, new NoticeOutlet(0, time, warnings::add)));
        new Timers(() -> watchdogs, time, time).keepTicking();

        Thread.ofPlatform()
                .uncaughtExceptionHandler((_, failure) -> failures.add(failure))
                .start(() -> time.pass(4_000))
                .join();

        assertThat(warnings).isNotEmpty();
        assertThat(failures.getFirst()).hasRootCauseMessage("a bug");
    }
}
