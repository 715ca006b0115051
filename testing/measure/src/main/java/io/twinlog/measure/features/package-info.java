/** Times each feature through Java, HTTP and the command line, one request at a time. */
@NullMarked
package io.twinlog.measure.features;

import org.jspecify.annotations.NullMarked;
