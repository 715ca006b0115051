/** Named measurements, each on a cluster of its own. */
@NullMarked
package io.twinlog.measure;

import org.jspecify.annotations.NullMarked;
