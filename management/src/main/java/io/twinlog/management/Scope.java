package io.twinlog.management;

import static io.twinlog.client.Columns.with;

import io.twinlog.broker.BrokerTables;
import io.twinlog.broker.Devices;
import io.twinlog.broker.Policies;
import io.twinlog.broker.Users;
import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.client.Transaction;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Version;
import io.twinlog.server.json.Input;
import io.twinlog.server.security.Delegation;
import io.twinlog.server.security.Mandate;
import io.twinlog.server.services.CommitNote;
import io.twinlog.server.services.Invocation;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One request, and what its caller may reach. A caller that is confined to a tenant is told the same of another tenant's user or device
 * as of none.
 *
 * @param tables what the tables' names start with
 * @param tenant the one that the caller is confined to, if any
 * @param secret unknown to a caller that has a mandate
 */
record Scope(
        Twinlog db,
        Input arguments,
        String tables,
        @Nullable String tenant,
        String secret,
        CommitNote note) {
    static Scope of(Invocation call) {
        Delegation delegation = call.delegation();
        Input arguments = call.arguments();
        if (delegation == null) {
            return new Scope(
                    call.db(),
                    arguments,
                    arguments.optional("tables", Input::text, BrokerTables.DEFAULT),
                    null,
                    "",
                    call.note());
        }
        Mandate mandate = delegation.mandate();
        if (!arguments.optional("tables", Input::text, mandate.tables()).equals(mandate.tables())) {
            throw ErrorCode.FORBIDDEN.failure("the credential is only for the tables " + mandate.tables());
        }
        return new Scope(call.db(), arguments, mandate.tables(), mandate.tenant(), delegation.token(), call.note());
    }

    /** Makes the request's change, together with its entry in the audit trail. */
    Version change(Consumer<Transaction> steps) {
        return db.transact(tx -> {
                    noted(steps).accept(tx);
                    return true;
                })
                .version();
    }

    /** For a change whose transaction is made elsewhere, and begins with these steps. */
    Consumer<Transaction> noted(Consumer<Transaction> steps) {
        return tx -> {
            note.attachTo(tx);
            steps.accept(tx);
        };
    }

    String text(String argument) {
        return arguments.field(argument).text();
    }

    @Nullable
    String textOrNull(String argument) {
        Input given = arguments.optional(argument);
        return given == null ? null : given.text();
    }

    /** The tenant that the request names, or else the caller's. */
    @Nullable
    String askedTenant() {
        String asked = textOrNull("tenant");
        if (asked != null && !sees(asked)) {
            throw forbidden("another tenant");
        }
        return asked == null ? tenant : asked;
    }

    boolean sees(@Nullable String otherTenant) {
        return tenant == null || tenant.equals(otherTenant);
    }

    Failure forbidden(String what) {
        return ErrorCode.FORBIDDEN.failure("the credential is confined to the tenant "
                + Failure.quote(String.valueOf(tenant)) + ", and has no say over " + what);
    }

    Users users() {
        return new Users(tables, _ -> {});
    }

    Policies policies() {
        return new Policies(tables, _ -> {});
    }

    Devices devices() {
        return new Devices(db, tables);
    }

    /** Fails unless the user exists for this caller. */
    Row visibleUser(String name, Optional<Row> user) {
        return user.filter(row -> sees(Users.tenantIn(row)))
                .orElseThrow(() -> ErrorCode.CONDITION_FAILED.failure("there is no user " + Failure.quote(name)));
    }

    /** Tells which of these users the caller may hear of, by one read. */
    Predicate<String> visibleAmong(Collection<String> names) {
        if (tenant == null || names.isEmpty()) {
            return _ -> tenant == null;
        }
        Steps steps = new Steps();
        List<RowStep> gets = names.stream()
                .map(name -> steps.get(users().table(), with("name", name)))
                .toList();
        Result result = db.reads().run(Prepared.once(steps.toProgram()), new Arguments());
        Set<String> own = gets.stream()
                .flatMap(get -> result.row(get).stream())
                .filter(user -> sees(Users.tenantIn(user)))
                .map(user -> user.getString("name"))
                .collect(Collectors.toSet());
        return own::contains;
    }

    boolean has(String table) {
        return db.tables().schema().find(table).isPresent();
    }

    /** Makes the table if it is missing, and gives its name. */
    String made(TableDefinition table) {
        if (!has(table.name())) {
            makingTables(() -> db.tables().create(table));
        }
        return table.name();
    }

    void makingTables(Runnable creation) {
        try {
            creation.run();
        } catch (RuntimeException failure) {
            if (TwinlogException.unwrap(failure) instanceof TwinlogException refusal
                    && refusal.code() == ErrorCode.FORBIDDEN) {
                throw ErrorCode.FORBIDDEN.failure(
                        "a table is missing, which this credential may not make. Run: twinlog brokers init --tables "
                                + tables);
            }
            throw failure;
        }
    }
}
