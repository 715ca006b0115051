/** {@code twinlog bench}, which gathers all the benchmarks, and {@code twinlog demo}. */
@NullMarked
package io.twinlog.bench.command;

import org.jspecify.annotations.NullMarked;
