package tidewell.verification.world;

import org.jspecify.annotations.Nullable;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/** MicroRaft logs the exceptions that it catches, failed assertions too, and carries on. Here they fail the run. */
public final class SwallowedErrors implements SLF4JServiceProvider {
    private static final ThreadLocal<Timeline> RUN = new ThreadLocal<>();

    static void reportTo(Timeline timeline) {
        RUN.set(timeline);
    }

    @Override
    public ILoggerFactory getLoggerFactory() {
        return _ -> new ErrorsOnly();
    }

    @Override
    public IMarkerFactory getMarkerFactory() {
        return new BasicMarkerFactory();
    }

    @Override
    public MDCAdapter getMDCAdapter() {
        return new NOPMDCAdapter();
    }

    @Override
    public String getRequestedApiVersion() {
        return "2.0";
    }

    @Override
    public void initialize() {}

    private static final class ErrorsOnly extends LegacyAbstractLogger {
        private static final long serialVersionUID = 1;

        @Override
        protected void handleNormalizedLoggingCall(
                Level level, Marker marker, String message, Object[] arguments, @Nullable Throwable thrown) {
            if (thrown != null) {
                RUN.get().threw(thrown);
            }
        }

        @Override
        protected String getFullyQualifiedCallerName() {
            return ErrorsOnly.class.getName();
        }

        @Override
        public boolean isErrorEnabled() {
            return true;
        }

        @Override
        public boolean isWarnEnabled() {
            return false;
        }

        @Override
        public boolean isInfoEnabled() {
            return false;
        }

        @Override
        public boolean isDebugEnabled() {
            return false;
        }

        @Override
        public boolean isTraceEnabled() {
            return false;
        }
    }
}
