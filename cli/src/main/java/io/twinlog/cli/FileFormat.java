package io.twinlog.cli;

import java.util.Locale;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how {@code export} and {@code import} spell rows. */
final class FileFormat {
    enum Kind {
        JSONL,
        CSV
    }

    @Option(
            names = "--format",
            paramLabel = "jsonl|csv",
            description = "Default: csv for a file whose name ends in .csv or .tsv, otherwise jsonl.")
    private @Nullable Kind kind;

    @Option(
            names = "--delimiter",
            paramLabel = "CHAR",
            description =
                    "Between CSV cells. Default: a comma, a tab for .tsv, or for import the comma, semicolon, tab or bar"
                            + " that the header has.")
    private @Nullable Character delimiter;

    boolean isCsv(String file) {
        return kind == null ? endsWith(file, ".csv") || endsWith(file, ".tsv") : kind == Kind.CSV;
    }

    static char usualDelimiter(String file) {
        return endsWith(file, ".tsv") ? '\t' : ',';
    }

    private static boolean endsWith(String file, String extension) {
        return file.toLowerCase(Locale.ROOT).endsWith(extension);
    }

    /** In this quote mode, both ways, an empty cell is null and {@code ""} is the empty string. */
    CSVFormat csv(char defaultDelimiter) {
        return CSVFormat.RFC4180
                .builder()
                .setDelimiter(delimiter == null ? defaultDelimiter : delimiter)
                .setQuoteMode(QuoteMode.ALL_NON_NULL)
                .get();
    }
}
