/** The reconnect wave: its tables, transactions and checks. */
@NullMarked
package io.twinlog.bench.wave;

import org.jspecify.annotations.NullMarked;
