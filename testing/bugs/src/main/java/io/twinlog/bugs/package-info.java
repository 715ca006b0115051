/** The mark of a test that shows a bug which is still open. */
@NullMarked
package io.twinlog.bugs;

import org.jspecify.annotations.NullMarked;
