package tidewell.testkit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows an open bug. It still runs, is reported as skipped while it fails, and fails once it passes,
 * so that a fix has to take the mark off. Every case of a parameterized test must fail.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailures.class)
public @interface ExpectedToFail {
    /** The bug's id in docs/known-issues.md. */
    String value();

    /** How the bug shows. Anything else that the test throws is a failure as usual. */
    Class<? extends Throwable> with() default AssertionError.class;
}
