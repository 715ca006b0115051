package io.twinlog.client;

import io.twinlog.protocol.Version;
import java.util.List;

/**
 * Hears the rows with which a watch begins. It is called in turn with the watch's listener, and may block as that may. After
 * a {@link WatchEvent.Gap}, forget every row, since the present ones come again.
 */
public interface PresentRows {
    /** One page, in the order of the key. Every later change of these rows follows, and no earlier one. */
    void onRows(List<Row> rows);

    /**
     * The rows and changes so far add up to the watched rows exactly as they were at this version. Before this, no version is
     * one to resume from.
     */
    default void onListed(Version version) {}
}
