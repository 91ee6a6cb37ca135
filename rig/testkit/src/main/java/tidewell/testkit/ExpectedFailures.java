package tidewell.testkit;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

/** Turns the outcome of a test that is {@link ExpectedToFail} around. */
final class ExpectedFailures implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<@Nullable Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        expectFailure(test::proceed, call.getExecutable().getAnnotation(ExpectedToFail.class));
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<@Nullable Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        interceptTestMethod(test, call, context);
    }

    static void expectFailure(Executable test, ExpectedToFail mark) throws Throwable {
        try {
            test.execute();
        } catch (Throwable failure) {
            throw mark.with().isInstance(failure)
                    ? new TestAbortedException("the known bug " + mark.value() + " showed", failure)
                    : failure;
        }
        Assertions.fail("the known bug " + mark.value() + " did not show. If it is fixed, remove @ExpectedToFail.");
    }
}
