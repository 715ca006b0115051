package io.twinlog.launcher.command;

import io.twinlog.cluster.EpochBound;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** {@code --epoch-above}, for every command that lets a cluster go on from older data. */
public final class EpochAboveOption {
    static final class Bound implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            try {
                return EpochBound.checked(Long.parseLong(text));
            } catch (IllegalArgumentException _) {
                throw new TypeConversionException(
                        "give the part of a version before its dot, from 1 to " + EpochBound.HIGHEST);
            }
        }
    }

    @Option(
            names = "--epoch-above",
            paramLabel = "EPOCH",
            converter = Bound.class,
            description = "The highest epoch that any client has seen. The next is above it, whatever the clocks say.")
    private long value;

    /** Zero if it was not given. */
    public long value() {
        return value;
    }
}
