package io.twinlog.node.watches;

import java.util.LinkedHashSet;
import java.util.Set;

/** The watches that one cursor has for one prefix of one table. Groups are compared by identity. */
final class WatchGroup {
    final Set<WatchStream> watches = LinkedHashSet.newLinkedHashSet(1);
}
