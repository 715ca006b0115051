/** Named measurements, each on a cluster of its own. */
@NullMarked
package io.twinlog.bench.measure;

import org.jspecify.annotations.NullMarked;
