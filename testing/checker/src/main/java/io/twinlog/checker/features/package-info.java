/** Records and checkers for what is built on transactions, such as brokers' connections, watches and backups. */
@NullMarked
package io.twinlog.checker.features;

import org.jspecify.annotations.NullMarked;
