package io.twinlog.transactions.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Version;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnsettledCommitTest {
    private static final long MILLIS = 1000;

    @Test
    void oneWithNotesIsRecognisedByThisReleaseAndTheLast() {
        Author author = new Author("ada", List.of(new AuditNote(MILLIS, "", "ada", "", "drop table", "t", "", 1)));
        DiskCommand.Commit commit = new DiskCommand.Commit(
                1, new CallId(0, 0), new byte[0], null, new byte[0], new CommitTime(MILLIS, 0, 0), author);
        ChangePosition position = new ChangePosition(new Version(3, 7), MILLIS, 0, 0);
        int trail = TableRef.AUDIT_TRAIL.id();
        LoggedCommit.Part part = TableWrites.of(
                        AuditTrail.withRow(commit, position.version()).writes())
                .get(trail)
                .asPart(trail);

        UnsettledCommit unsettled = UnsettledCommit.allOf(
                        List.of(UnsettledCommit.Outline.of(commit)), position, Schema.EMPTY)
                .getFirst();

        assertThat(unsettled.became(new LoggedCommit(position, false, null, List.of(part))))
                .isTrue();
        // Release 0.7 sums up every part, and passes over the checksum only of the table that it is told.
        ByteSink summed = new ByteSink().writeLong(MILLIS);
        SchemaChange.write(null, summed);
        summed.writeInt(trail).writeInt(part.bytes()).writeInt(0);
        assertThat(unsettled)
                .isEqualTo(new UnsettledCommit(trail, LoggedCommit.checksum(summed.array(), 0, summed.size())));
    }
}
