/** Records and checkers for what is built on transactions: brokers' connections, streams of changes, backups and credentials. */
@NullMarked
package io.twinlog.checker.features;

import org.jspecify.annotations.NullMarked;
