package io.twinlog.management;

import static io.twinlog.client.Columns.with;

import io.twinlog.broker.Ending;
import io.twinlog.broker.Inquiries;
import io.twinlog.broker.Users;
import io.twinlog.management.BanOperations.Ban;
import io.twinlog.management.DeviceOperations.Connected;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that is known of one client ID. Brokers give ages, so the times are by the clock of whoever made the report, and two brokers' clocks
 * need not agree.
 *
 * @param bans that for all tenants, and those of the tenants that the ID is known in
 */
public record DeviceReport(
        String client,
        @Nullable Connected connected,
        List<Ban> bans,
        @Nullable Event lastRefusal,
        @Nullable Event lastDisconnection,
        List<Witness> brokers) {
    /** @param user the name that the device gave */
    public record Event(
            String reason,
            String message,
            String at,
            long ageMs,
            String broker,
            String user,
            @Nullable String tenant,
            @Nullable String address) {}

    /** @param since when it started, if it has answered. It knows of nothing earlier */
    public record Witness(
            String name, Inquiries.State state, @Nullable String since) {}

    static DeviceReport of(Scope scope) {
        String clientId = scope.text("client");
        List<Inquiries.Answer> answers = new Inquiries(scope.db(), scope.tables()).ask(clientId, scope.tenant());
        Instant now = Instant.now().truncatedTo(ChronoUnit.MILLIS);
        Event refusal = latest(scope, answers, Ending.Kind.REFUSAL, now);
        Event disconnection = latest(scope, answers, Ending.Kind.DISCONNECTION, now);
        Connected connected = scope.devices()
                .find(clientId)
                .filter(device -> scope.sees(device.tenant()))
                .map(Connected::of)
                .orElse(null);
        Stream<String> tenants = Stream.of(
                        Stream.ofNullable(scope.tenant()),
                        Stream.ofNullable(connected).map(Connected::tenant),
                        Stream.ofNullable(refusal).map(Event::tenant),
                        Stream.ofNullable(disconnection).map(Event::tenant))
                .flatMap(names -> names)
                .filter(Objects::nonNull);
        return new DeviceReport(
                clientId,
                connected,
                BanOperations.of(scope, clientId, tenants),
                refusal,
                disconnection,
                answers.stream()
                        .map(answer -> new Witness(answer.broker(), answer.state(), before(now, answer.uptime())))
                        .toList());
    }

    private static @Nullable Event latest(Scope scope, List<Inquiries.Answer> answers, Ending.Kind kind, Instant now) {
        record Told(String broker, Ending ending) {}
        return answers.stream()
                .flatMap(answer -> answer.endings().stream().map(ending -> new Told(answer.broker(), ending)))
                .filter(told -> told.ending.kind() == kind)
                .sorted(Comparator.comparing(told -> told.ending.age()))
                .map(told -> new Event(
                        told.ending.cause(),
                        told.ending.message(),
                        now.minus(told.ending.age()).toString(),
                        told.ending.age().toMillis(),
                        told.broker,
                        told.ending.user(),
                        tenantOf(scope, told.ending),
                        told.ending.address()))
                .filter(event -> scope.sees(event.tenant))
                .findFirst()
                .orElse(null);
    }

    /** A broker learns no tenant from a login that fails. */
    private static @Nullable String tenantOf(Scope scope, Ending ending) {
        return ending.tenant() != null
                        || scope.db()
                                .tables()
                                .schema()
                                .find(scope.users().table())
                                .isEmpty()
                ? ending.tenant()
                : scope.db()
                        .reads()
                        .get(scope.users().table(), with("name", ending.user()))
                        .map(Users::tenantIn)
                        .orElse(null);
    }

    private static @Nullable String before(Instant now, @Nullable Duration age) {
        return age == null ? null : now.minus(age).toString();
    }
}
