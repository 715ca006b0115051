/** What the client needs of the outside world. A simulator supplies its own. */
@NullMarked
package io.twinlog.client.port;

import org.jspecify.annotations.NullMarked;
