package io.twinlog.checker.history;

import java.util.List;

/**
 * What a watch on a whole table delivered within one epoch, failovers included.
 *
 * @param after where it claimed to start
 * @param through how far it claimed to be complete
 */
public record Watch(Space space, Stamp after, Stamp through, List<Change> changes) {
    public record Change(Stamp stamp, Key key, Elements before, Elements after) implements Evidence {}
}
