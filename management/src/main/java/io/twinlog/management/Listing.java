package io.twinlog.management;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One page of a list. It may be short or empty although more follow. */
public interface Listing<T> {
    List<T> items();

    /** The argument {@code after} of the next page, or null at the end. */
    @Nullable
    String next();
}
