package io.twinlog.simulation.world;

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

/** Sends the nodes' log lines to the {@link Trace} of the run on the calling thread. */
public final class TraceProvider implements SLF4JServiceProvider {
    @Override
    public ILoggerFactory getLoggerFactory() {
        return name -> new TraceLogger();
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
        return "2.0.99";
    }

    @Override
    public void initialize() {}

    private static final class TraceLogger extends LegacyAbstractLogger {
        private static final long serialVersionUID = 1;

        @Override
        protected void handleNormalizedLoggingCall(
                Level level, @Nullable Marker marker, String pattern, Object[] arguments, @Nullable Throwable cause) {
            if (cause != null && level == Level.ERROR) {
                // A real node logs a bug and carries on. Here it must fail the run.
                throw new AssertionError("a node logged an error: " + pattern, cause);
            }
            Trace trace = Trace.current();
            if (trace != null && level == Level.TRACE) {
                trace.detail(pattern, arguments);
            } else if (trace != null) {
                trace.note(pattern, arguments);
            }
        }

        @Override
        protected String getFullyQualifiedCallerName() {
            return TraceLogger.class.getName();
        }

        @Override
        public boolean isTraceEnabled() {
            Trace trace = Trace.current();
            return trace != null && trace.printing();
        }

        @Override
        public boolean isDebugEnabled() {
            return true;
        }

        @Override
        public boolean isInfoEnabled() {
            return true;
        }

        @Override
        public boolean isWarnEnabled() {
            return true;
        }

        @Override
        public boolean isErrorEnabled() {
            return true;
        }
    }
}
