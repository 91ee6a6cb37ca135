package tidewell.testkit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

class ExpectedFailuresTest {
    @Test
    void aBugThatShowsSkipsItsTest() {
        assertThatThrownBy(() -> run(() -> {
                    throw new AssertionError("wrong answer");
                }))
                .isInstanceOf(TestAbortedException.class);
    }

    @Test
    void aBugThatNoLongerShowsFailsItsTest() {
        assertThatThrownBy(() -> run(() -> {}))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("sample did not show");
    }

    @Test
    void anotherFailureIsNotExcused() {
        var broken = new IllegalStateException("a broken fixture");
        assertThatThrownBy(() -> run(() -> {
                    throw broken;
                }))
                .isSameAs(broken);
    }

    @ExpectedToFail("sample")
    private void run(Executable body) throws Throwable {
        ExpectedFailures.expectFailure(
                body, getClass().getDeclaredMethod("run", Executable.class).getAnnotation(ExpectedToFail.class));
    }
}
