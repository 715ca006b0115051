/** What happened in a run, on one time axis, and the page that shows it. */
@NullMarked
package io.twinlog.faults.report;

import org.jspecify.annotations.NullMarked;
