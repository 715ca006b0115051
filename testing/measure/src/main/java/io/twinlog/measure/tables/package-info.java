/** Measures the memory tables alone, with no log or network. */
@NullMarked
package io.twinlog.measure.tables;

import org.jspecify.annotations.NullMarked;
