package io.twinlog.transactions.admission;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Something that one caller at a time may do, in the order in which they first asked. Safe on any thread. */
public final class Permit {
    /** The first holds the permit. */
    private final SequencedSet<Place> line = new LinkedHashSet<>();

    public Place newPlace() {
        return new Place();
    }

    public synchronized boolean hasWaiters() {
        return line.size() > 1;
    }

    /** One caller's place in the line. Only one thread uses it. */
    public final class Place {
        private boolean inLine;

        private Place() {}

        /** Joins the line, and returns whether the permit is this caller's. It must ask again, or {@link #leave}. */
        public boolean ask() {
            inLine = true;
            synchronized (Permit.this) {
                line.add(this);
                return line.getFirst().equals(this);
            }
        }

        /** Gives up the permit, or the place in line. */
        public void leave() {
            if (inLine) {
                inLine = false;
                synchronized (Permit.this) {
                    line.remove(this);
                }
            }
        }
    }
}
