package io.twinlog.broker;

import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.Generations;
import io.twinlog.protocol.Version;

/** How a switch of sites shows in a watch that polls the change log. */
public final class SiteSwitches {
    private SiteSwitches() {}

    /**
     * Whether the event only takes a watch from this version to the new site's start. A forced switch brings such a gap, since it
     * may have undone changes. If changes were missed as well, a second gap follows before any progress.
     */
    public static boolean isOnlyOfASwitch(WatchEvent event, Version through) {
        return (event instanceof WatchEvent.Gap gap && Generations.isSwitch(through, gap.resumesAfter()))
                || (event instanceof WatchEvent.Reset reset && Generations.isSwitch(through, reset.start()));
    }
}
