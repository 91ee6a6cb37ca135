package tidewell.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.testkit.VirtualTime;

class SharedFileSweeperTest {
    @Test
    void aSweepThatThrowsIsReportedAndTriedAgain() throws InterruptedException {
        var time = new VirtualTime(0);
        var failures = new ArrayList<Throwable>();
        var deleted = new ArrayList<Object>();
        InvocationHandler failsOnce = (_, call, arguments) -> {
            switch (call.getName()) {
                case "inBackground" -> time.execute((Runnable) arguments[0]);
                case "delete" -> {
                    if (failures.isEmpty()) {
                        throw new IllegalStateException("a bug");
                    }
                    deleted.add(arguments[0]);
                }
                default -> {}
            }
            return call.getName().equals("list") ? List.of() : "a disk";
        };
        var disk = (Disk) Proxy.newProxyInstance(Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, failsOnce);
        new SharedFileSweeper(disk, new SharedFileInventory(disk), time).add(new SharedFile("1.shared", false), 0);

        Thread.ofPlatform()
                .uncaughtExceptionHandler((_, failure) -> failures.add(failure))
                .start(() -> time.pass(2_000))
                .join();

        assertThat(failures).hasSize(1);
        assertThat(deleted).containsExactly("1.shared");
    }
}
