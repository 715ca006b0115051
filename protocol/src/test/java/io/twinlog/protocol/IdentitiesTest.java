package io.twinlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class IdentitiesTest {
    private Schema schema = Schema.EMPTY.in(new HistoryId(1, 77));

    private Version edit(List<Table> dropped, List<Table> created) {
        SchemaEdit edit = new SchemaEdit(
                schema.revision(),
                schema.revision() + 1,
                schema.nextId() + 1,
                dropped.stream().map(Table::id).toList(),
                created,
                schema.identities().ofEditCreating(created, name -> Optional.empty()));
        Version version = new Version(1, edit.revision());
        schema = Identities.stamp(edit.applyTo(schema), dropped, version);
        return version;
    }

    private TableIdentity create(String name) {
        TableDefinition definition = new TableDefinition(
                name, Storage.DISK, List.of(new Column("id", ColumnType.STRING)), List.of("id"), false);
        edit(List.of(), List.of(new Table(schema.nextId(), definition, List.of())));
        return identityOf(name);
    }

    private Version drop(String name) {
        return edit(List.of(schema.table(name)), List.of());
    }

    private TableIdentity identityOf(String name) {
        return schema.identities().of(schema.table(name).id());
    }

    @Test
    void aTableKnowsOfTheLastDropOfItsOwnNameAlone() {
        create("a");
        drop("a");
        create("a");
        Version last = drop("a");

        assertThat(create("b")).isEqualTo(new TableIdentity(77, Version.ZERO, new Version(1, 5)));
        assertThat(create("a")).isEqualTo(new TableIdentity(77, last, new Version(1, 6)));
    }

    @Test
    void aForgottenDropIsAssumedForNewTablesAlone() {
        TableIdentity old = create("old");
        create("a");
        Version forgotten = drop("a");
        for (int round = 0; round < 2 * Identities.MOST_TOMBSTONES; round++) {
            create("brief");
            drop("brief");
        }

        assertThat(schema.identities().tombstones()).hasSize(Identities.MOST_TOMBSTONES);
        assertThat(schema.identities().tables()).hasSize(1);
        assertThat(identityOf("old")).isEqualTo(old);
        assertThat(create("a").nameFreedAt())
                .isStrictlyBetween(forgotten, identityOf("a").revision());
        assertThat(schema.withoutRowData().identities().tombstones()).isEmpty();
    }

    @Test
    void aSchemaWithoutThemHasTheFormOfRelease05() {
        assertThat(new Schema(3, 9, List.of()).encode()).containsExactly(3, 9, 0);
    }
}
