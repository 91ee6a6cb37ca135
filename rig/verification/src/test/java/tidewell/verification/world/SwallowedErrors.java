package tidewell.verification.world;

import org.jspecify.annotations.Nullable;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/** MicroRaft logs the exceptions that it catches, failed assertions too, and carries on. Here they fail the run. */
public final class SwallowedErrors implements SLF4JServiceProvider {
    private static final ThreadLocal<Timeline> RUN = new InheritableThreadLocal<>();

    /** {@code -Dlogs=true} puts what the nodes log into the story. */
    private static final boolean LOGS = Boolean.getBoolean("logs");

    static void reportTo(Timeline timeline) {
        RUN.set(timeline);
    }

    @Override
    public ILoggerFactory getLoggerFactory() {
        return name -> new Listener(LOGS && name.startsWith("tidewell"));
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

    private static final class Listener extends LegacyAbstractLogger {
        private static final long serialVersionUID = 1;

        private final boolean told;

        Listener(boolean told) {
            this.told = told;
        }

        @Override
        protected void handleNormalizedLoggingCall(
                Level level, Marker marker, String message, Object[] arguments, @Nullable Throwable thrown) {
            if (told) {
                RUN.get().logged(MessageFormatter.basicArrayFormat(message, arguments));
            }
            if (thrown != null && level == Level.ERROR) {
                RUN.get().threw(thrown);
            } else if (level == Level.ERROR) {
                RUN.get().loggedAnError(MessageFormatter.basicArrayFormat(message, arguments));
            }
        }

        @Override
        protected String getFullyQualifiedCallerName() {
            return Listener.class.getName();
        }

        @Override
        public boolean isErrorEnabled() {
            return true;
        }

        @Override
        public boolean isWarnEnabled() {
            return told;
        }

        @Override
        public boolean isInfoEnabled() {
            return told;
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
