package io.twinlog.server.backup;

import io.twinlog.protocol.Version;
import io.twinlog.server.storage.BackupPosition;
import io.twinlog.transactions.state.ChangePosition;
import io.twinlog.transactions.state.RedoRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Files of changes that each begin where the one before ends. A gap, a missing file or another history begins the next. */
record Stretch(List<ChangeFile> files) {
    static List<Stretch> allOf(List<ChangeFile> files) {
        List<Stretch> all = new ArrayList<>();
        int first = 0;
        for (int next = 1; next <= files.size(); next++) {
            if (next == files.size()
                    || !files.get(next).start().equals(files.get(next - 1).end())) {
                all.add(new Stretch(files.subList(first, next)));
                first = next;
            }
        }
        return all;
    }

    ChangePosition start() {
        return files.getFirst().start();
    }

    ChangeFile last() {
        return files.getLast();
    }

    boolean covers(Version version) {
        return start().version().compareTo(version) <= 0 && last().through().compareTo(version) >= 0;
    }

    /** Begins with the last file that starts no later than this version. */
    Cursor readFromBefore(Version version) throws IOException {
        int first = files.size() - 1;
        while (first > 0 && files.get(first).start().version().compareTo(version) > 0) {
            first--;
        }
        return new Cursor(files.subList(first, files.size()));
    }

    boolean hasAllOf(BackupPosition full) throws IOException {
        if (!covers(full.settled().version())) {
            return false;
        }
        try (Cursor cursor = readFromBefore(full.settled().version())) {
            boolean isThere = cursor.skipTo(full.settled());
            for (int number = 0; isThere && number < full.unsettledCommits(); number++) {
                RedoRecord next = cursor.next();
                isThere = next != null && full.mayHold(number, next.commit());
            }
            return isThere;
        }
    }

    boolean contains(ChangePosition position) throws IOException {
        return placeAfter(position, 0).isPresent();
    }

    /** Empty unless it has the position, and so many commits more. */
    Optional<ChangePosition> placeAfter(ChangePosition position, int commits) throws IOException {
        if (!covers(position.version())) {
            return Optional.empty();
        }
        try (Cursor cursor = readFromBefore(position.version())) {
            boolean isThere = cursor.skipTo(position);
            for (int left = commits; isThere && left > 0; left--) {
                isThere = cursor.next() != null;
            }
            return isThere ? Optional.of(cursor.position()) : Optional.empty();
        }
    }

    /** Gives the commits of one file after another. */
    static final class Cursor implements AutoCloseable {
        private final List<ChangeFile> files;
        private int number;
        private ChangeFile.Reader reader;

        private Cursor(List<ChangeFile> files) throws IOException {
            this.files = files;
            reader = new ChangeFile.Reader(files.getFirst());
        }

        ChangePosition position() {
            return reader.position();
        }

        /** Null at the end. */
        @Nullable
        RedoRecord next() throws IOException {
            RedoRecord record = reader.next();
            while (record == null && number + 1 < files.size()) {
                reader.close();
                reader = new ChangeFile.Reader(files.get(++number));
                record = reader.next();
            }
            return record;
        }

        /** Returns false if the commits pass it by. */
        boolean skipTo(ChangePosition wanted) throws IOException {
            boolean more = true;
            while (more && position().version().compareTo(wanted.version()) < 0) {
                more = next() != null;
            }
            return position().equals(wanted);
        }

        @Override
        public void close() throws IOException {
            reader.close();
        }
    }
}
