package io.twinlog.broker;

import io.twinlog.broker.policy.Subject;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The enabled accounts of each group. Those with the same roles and tenant share one chain, so that most cost no entry in a map. */
final class Members {
    private record Membership(Set<String> roles, @Nullable String tenant) {}

    private final Map<Membership, Account> chains = new HashMap<>();
    private final Map<Subject, Set<Membership>> byGroup = new HashMap<>();

    /** A copy. */
    List<Account> of(Subject group) {
        return byGroup.getOrDefault(group, Set.of()).stream()
                .flatMap(membership -> Chain.copy(chains.get(membership)).stream())
                .toList();
    }

    void setRow(Account account, User row) {
        if (account.row.state() == User.State.ENABLED) {
            remove(account, account.row);
        }
        account.row = row;
        if (row.state() == User.State.ENABLED) {
            add(account, row);
        }
    }

    private void add(Account account, User row) {
        chains.compute(new Membership(row.roles(), row.tenant()), (membership, others) -> {
            if (others == null) {
                for (Subject group : row.groups()) {
                    byGroup.computeIfAbsent(group, first -> new HashSet<>()).add(membership);
                }
            }
            return Chain.add(others, account);
        });
    }

    private void remove(Account account, User row) {
        Membership membership = new Membership(row.roles(), row.tenant());
        if (chains.computeIfPresent(membership, (same, all) -> Chain.remove(all, account)) == null) {
            for (Subject group : row.groups()) {
                byGroup.computeIfPresent(group, (same, all) -> all.remove(membership) && all.isEmpty() ? null : all);
            }
        }
    }
}
