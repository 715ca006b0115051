package io.twinlog.cli.crowd;

import java.io.IOException;

/** One thing that a caller does, again and again for as long as its visit lasts. */
record Act(String name, Body body) {
    interface Body {
        void run(Visit visit) throws IOException;
    }
}
