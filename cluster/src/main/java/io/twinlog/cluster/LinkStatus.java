package io.twinlog.cluster;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where the seats stand, and how the memory log travels between them.
 *
 * @param delivery direct or rotating; null unless this node leads the memory log
 * @param racks by seat, for those that have named one
 * @param mayLoseRack whether both groups keep their majority if any one rack goes down; false unless every voter has named its rack
 */
public record LinkStatus(@Nullable String delivery, Map<String, String> racks, boolean mayLoseRack) {
    public static final LinkStatus UNKNOWN = new LinkStatus(null, Map.of(), false);
}
