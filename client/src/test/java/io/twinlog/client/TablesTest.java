package io.twinlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.ErrorCode;
import org.junit.jupiter.api.Test;

class TablesTest extends ScriptedTest {
    @Test
    void aCredentialThatMayNotCreateTablesMayAskForOneThatExistsAsDefined() {
        Twinlog db = cluster.connect();
        var same = db.tables().createAsync(DISK.definition());
        cluster.nextCall().fail(ErrorCode.FORBIDDEN);
        cluster.nextCall().done(1, 9, cluster.schema.encode());
        assertThat(cluster.outcome(same).position()).isEqualTo(9);

        var other = db.tables()
                .createAsync(TableBuilder.diskTable("disk")
                        .key("name", ColumnType.STRING)
                        .build());
        cluster.nextCall().fail(ErrorCode.FORBIDDEN);
        cluster.nextCall().done(1, 9, cluster.schema.encode());
        assertThat(failure(other).code()).isEqualTo(ErrorCode.FORBIDDEN);
    }
}
