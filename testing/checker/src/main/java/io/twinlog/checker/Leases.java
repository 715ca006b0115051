package io.twinlog.checker;

import static io.twinlog.checker.history.LeaseEvent.NO_LEASE;

import io.twinlog.checker.Anomaly.Kind;
import io.twinlog.checker.history.Call;
import io.twinlog.checker.history.LeaseEvent;
import io.twinlog.checker.history.LeaseEvent.End;
import io.twinlog.checker.history.LeaseEvent.Grant;
import io.twinlog.checker.history.LeaseEvent.Listing;
import io.twinlog.checker.history.LeaseEvent.Put;
import io.twinlog.checker.history.LeaseEvent.Renew;
import io.twinlog.checker.history.Stamp;
import io.twinlog.checker.history.Verdict;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A lease lasts as long as it was promised to, nothing commits under it afterwards, and exactly its rows go. */
final class Leases {
    /** All that is known of one lease. */
    private static final class Lease {
        final Grant grant;
        /** Renewals and writes that succeeded. */
        final List<LeaseEvent> uses = new ArrayList<>();
        /** Answers which show that it had ended. */
        final List<LeaseEvent> proofsOfEnd = new ArrayList<>();

        LeaseEvent lastRenewal;
        long endAskedAt = Long.MAX_VALUE;

        Lease(Grant grant) {
            this.grant = grant;
            lastRenewal = grant;
        }
    }

    private final List<LeaseEvent> events;
    private final Findings findings;
    private final Map<Integer, Lease> leases = new TreeMap<>();
    private final Map<Integer, Put> putsByValue = new HashMap<>();
    private final Map<Integer, TreeMap<Stamp, Put>> committedByRow = new TreeMap<>();
    private final Map<Integer, List<Put>> doubtfulByRow = new HashMap<>();

    Leases(List<LeaseEvent> events, Findings findings) {
        this.events = events;
        this.findings = findings;
    }

    void check() {
        for (LeaseEvent event : events) {
            if (event instanceof Grant grant && grant.call().committed()) {
                leases.put(grant.lease(), new Lease(grant));
            }
        }
        events.forEach(this::sort);
        for (LeaseEvent event : events) {
            if (event instanceof Listing listing && listing.call().committed()) {
                listing.rows().forEach((row, value) -> checkPresent(listing, row, value));
                committedByRow.keySet().stream()
                        .filter(row -> !listing.rows().containsKey(row))
                        .forEach(row -> checkAbsent(listing, row));
            }
        }
        leases.values().forEach(this::checkEnd);
    }

    private Lease lease(int number) {
        Lease lease = leases.get(number);
        if (lease == null) {
            throw new IllegalArgumentException("lease " + number + " is used, but its grant is not on record");
        }
        return lease;
    }

    private void sort(LeaseEvent event) {
        switch (event) {
            case Grant _, Listing _ -> {}
            case Renew(Call call, int number) -> {
                Lease lease = lease(number);
                used(lease, event);
                if (call.committed() && call.start() > lease.lastRenewal.call().start()) {
                    lease.lastRenewal = event;
                }
            }
            case End(Call call, int number) -> {
                Lease lease = lease(number);
                if (call.committed() || call.verdict().inDoubt()) {
                    lease.endAskedAt = Math.min(lease.endAskedAt, call.start());
                }
                if (call.verdict().observes()) {
                    lease.proofsOfEnd.add(event);
                }
            }
            case Put put -> {
                putsByValue.put(put.value(), put);
                if (put.call().committed()) {
                    committedByRow
                            .computeIfAbsent(put.row(), _ -> new TreeMap<>())
                            .put(put.call().stamp(), put);
                } else if (put.call().verdict().inDoubt()) {
                    doubtfulByRow
                            .computeIfAbsent(put.row(), _ -> new ArrayList<>())
                            .add(put);
                }
                if (put.lease() != NO_LEASE) {
                    used(lease(put.lease()), put);
                }
            }
        }
    }

    private static void used(Lease lease, LeaseEvent event) {
        if (event.call().committed()) {
            lease.uses.add(event);
        } else if (event.call().verdict() == Verdict.CONDITION_FAILED) {
            lease.proofsOfEnd.add(event);
        }
    }

    private @Nullable Put lastPutBefore(Listing listing, int row) {
        TreeMap<Stamp, Put> puts = committedByRow.get(row);
        Map.Entry<Stamp, Put> last =
                puts == null ? null : puts.floorEntry(listing.call().stamp());
        return last == null || last.getKey().epoch() != listing.call().epoch() ? null : last.getValue();
    }

    private static boolean mayShowIn(Listing listing, Put doubtful) {
        Call call = doubtful.call();
        boolean erased = call.verdict() == Verdict.ERASED
                && call.epoch() != 0
                && call.epoch() <= listing.call().epoch();
        return call.verdict().inDoubt() && call.start() <= listing.call().end() && !erased;
    }

    private void checkPresent(Listing listing, int row, int value) {
        Put put = putsByValue.get(value);
        if (put == null || put.row() != row) {
            findings.add(Kind.INVENTED, "nobody put " + value + " in row " + row, listing);
        } else if (!put.equals(lastPutBefore(listing, row)) && !mayShowIn(listing, put)) {
            findings.add(Kind.WRONG_LEASED_ROWS, "row " + row + " does not hold its last write", put, listing);
        } else if (listing.settled() && put.lease() != NO_LEASE) {
            findings.add(Kind.WRONG_LEASED_ROWS, "row " + row + " outlived its lease", put, listing);
        }
    }

    private void checkAbsent(Listing listing, int row) {
        Put last = lastPutBefore(listing, row);
        if (last == null
                || doubtfulByRow.getOrDefault(row, List.of()).stream()
                        .anyMatch(put -> put.lease() != NO_LEASE && mayShowIn(listing, put))) {
            return;
        }
        if (last.lease() == NO_LEASE) {
            findings.add(Kind.WRONG_LEASED_ROWS, "row " + row + " had no lease, and went", last, listing);
        } else {
            lease(last.lease()).proofsOfEnd.add(listing);
        }
    }

    private void checkEnd(Lease lease) {
        long epoch = lease.grant.call().epoch();
        for (LeaseEvent use : lease.uses) {
            if (use.call().epoch() != epoch) {
                findings.add(Kind.WRITE_UNDER_ENDED_LEASE, "a lease outlived its epoch", lease.grant, use);
            }
        }
        lease.proofsOfEnd.removeIf(proof -> proof.call().epoch() != epoch);
        lease.proofsOfEnd.stream()
                .min(Comparator.comparingLong(proof -> proof.call().end()))
                .ifPresent(first -> checkFirstProof(lease, first));
        lease.proofsOfEnd.stream()
                .filter(proof -> proof.call().stamp().exact())
                .min(Comparator.comparing(proof -> proof.call().stamp()))
                .ifPresent(lowest -> lease.uses.stream()
                        .filter(use -> use instanceof Put
                                && use.call().stamp().compareTo(lowest.call().stamp()) > 0)
                        .forEach(use -> usedAfter(lowest, use)));
    }

    private void checkFirstProof(Lease lease, LeaseEvent proof) {
        long endedBy = proof.call().end();
        if (endedBy < lease.endAskedAt && endedBy < lease.lastRenewal.call().start() + lease.grant.ttlNanos()) {
            String summary = "lease " + lease.grant.lease() + " ended within its time to live";
            findings.add(Kind.LEASE_ENDED_EARLY, summary, lease.grant, lease.lastRenewal, proof);
        }
        lease.uses.stream().filter(use -> use.call().start() > endedBy).forEach(use -> usedAfter(proof, use));
    }

    private void usedAfter(LeaseEvent proof, LeaseEvent use) {
        findings.add(Kind.WRITE_UNDER_ENDED_LEASE, "a lease had ended, and was then used", proof, use);
    }
}
