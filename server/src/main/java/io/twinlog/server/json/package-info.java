/** The JSON form of transactions, definitions, results and events, shared by HTTP and the command line. */
@NullMarked
package io.twinlog.server.json;

import org.jspecify.annotations.NullMarked;
