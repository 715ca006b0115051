package io.twinlog.cli;

import io.twinlog.server.json.Input;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The rows of a file, as JSON objects. A row has a field for each column that the file gives, null ones included. */
interface RowSource {
    /** Null at the end. Empty lines are passed over. */
    @Nullable
    Input next() throws IOException;

    /** The line on which the latest row, or the latest error, begins. */
    long line();
}
