package io.twinlog.standby;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.execute.CredentialHolders;
import io.twinlog.transactions.site.SiteView;
import io.twinlog.transactions.site.TableRows;
import io.twinlog.transactions.state.Branch;
import io.twinlog.transactions.state.ChangePosition;
import io.twinlog.transactions.state.CredentialChanges;
import io.twinlog.transactions.state.CredentialHold;
import io.twinlog.transactions.state.LoggedCommit;
import io.twinlog.transactions.state.RedoRecord;
import io.twinlog.transactions.state.SchemaChange;
import io.twinlog.transactions.state.SiteProgress;
import io.twinlog.transactions.state.SiteRecord.Phase;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the commits of an old site that the new one lacks, a page at a time. It leaves out those that changed no shared table. */
public final class ExtraCommits {
    private final Site old;
    private final Shared shared;
    private final Version until;
    private final Schema schema;
    private final int holdersId;
    private final int credentialsId;
    /** The keys of the holds that its eras have put on the credentials since. */
    private final SortedSet<byte[]> holds = new TreeSet<>(Arrays::compare);

    private SiteProgress progress;
    private boolean isOver;

    private ExtraCommits(Site old, Version until, Schema schema, Shared shared) {
        this.old = old;
        this.until = until;
        this.schema = schema;
        this.holdersId = idOf(CredentialHolders.TABLE.name());
        this.credentialsId = idOf(CredentialChanges.TABLE);
        this.shared = shared;
        this.progress = SiteProgress.at(shared.inOld);
    }

    private int idOf(String table) {
        return schema.find(table).map(Table::id).orElse(-1);
    }

    public static CompletableFuture<ExtraCommits> of(Site old, Site successor) {
        return Sites.withViews(old, successor, (own, theirs) -> of(old, own, theirs));
    }

    static CompletableFuture<ExtraCommits> of(Site old, SiteView own, SiteView successor) {
        Shared shared = lastShared(own, successor);
        return old.schema().thenApply(schema -> new ExtraCommits(old, own.version(), schema, shared));
    }

    /** The last tables that two sites had in common, as a place in the change log of each. */
    record Shared(ChangePosition inOld, ChangePosition inSuccessor) {}

    /** The old site is the one that followed last, if the successor was forced back from a fence. */
    static Shared lastShared(SiteView old, SiteView successor) {
        Branch own = branchOf(old, successor);
        Branch theirs = branchOf(successor, old);
        if (!old.record().phase().hasOwnTables()) {
            throw unknown("this site is a standby again");
        } else if (!successor.record().phase().hasOwnTables()
                || (old.is(Phase.PRIMARY) && !successor.supersedes(old))
                || (own.equals(Branch.NONE) && theirs.equals(Branch.NONE))) {
            throw unknown("the other site has not taken over from this one");
        }
        return theirs.epoch() > own.epoch()
                ? new Shared(theirs.theirs(), theirs.own())
                : new Shared(own.own(), own.theirs());
    }

    /** The version after which a site loses its own commits if it copies the primary again. Null if that is unknown, or it has none. */
    static @Nullable Version lostAfter(SiteView site, SiteView primary) {
        if (site.record().sharedId() != primary.record().sharedId()) {
            return Version.ZERO;
        }
        try {
            return lastShared(site, primary).inOld.version();
        } catch (Failure _) {
            return null;
        }
    }

    private static Branch branchOf(SiteView site, SiteView from) {
        Branch branch = site.record().branch();
        return branch.otherId() == from.record().siteId() ? branch : Branch.NONE;
    }

    private static Failure unknown(String why) {
        return ErrorCode.CONDITION_FAILED.failure(why);
    }

    /**
     * The tables as they were before the first extra commit, as far as either site remembers. Of two with one ID the later is the
     * better. Those that an extra commit has made may be among them.
     */
    public CompletableFuture<List<Table>> firstTables(Site successor) {
        return successor
                .schema()
                .thenCompose(theirs -> pastTables(successor, theirs, shared.inSuccessor)
                        .thenCombine(
                                pastTables(old, schema, shared.inOld),
                                (theirsThen, ownThen) -> Stream.of(
                                                theirs.tables(), schema.tables(), theirsThen, ownThen)
                                        .flatMap(List::stream)
                                        .toList()));
    }

    private static CompletableFuture<List<Table>> pastTables(Site site, Schema present, ChangePosition at) {
        List<CompletableFuture<Optional<Table>>> asked = present.tables().stream()
                .map(table -> present.identities().isUnchangedSince(table.id(), at.version())
                        ? CompletableFuture.completedFuture(Optional.of(table))
                        : site.db().tables().asOfAsync(table.name(), at.version()))
                .toList();
        return CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ ->
                        asked.stream().flatMap(table -> table.join().stream()).toList());
    }

    public boolean isOver() {
        return isOver;
    }

    /** The list may be empty although more follow. */
    public CompletableFuture<List<RedoRecord>> next() {
        Version after = progress.position().version();
        return old.changes(after, until).thenApply(page -> {
            if (!progress.isContinuedBy(page)) {
                throw unknown("this site's change log does not have the commits that follow version " + after);
            }
            page.records().forEach(record -> progress = progress.with(record.commit()));
            isOver = page.through().compareTo(until) >= 0;
            page.records().stream()
                    .filter(record -> record.commit().beginsEra())
                    .forEach(this::noteHolds);
            return page.records().stream().filter(this::changesTables).toList();
        });
    }

    private void noteHolds(RedoRecord era) {
        holds.addAll(keysOf(era, credentialsId));
    }

    private static List<byte[]> keysOf(RedoRecord record, int tableId) {
        List<byte[]> keys = new ArrayList<>();
        TableRows.allOf(record).stream()
                .filter(part -> part.tableId() == tableId)
                .forEach(part -> part.forEach((key, _) -> keys.add(key)));
        return keys;
    }

    /** For a site with no extra commit that follows from this epoch on. A standby's hold, which the link ends, replaces its own. */
    List<TableRows> rowsToFollowIn(long epoch) {
        return holds.isEmpty()
                ? List.of()
                : List.of(new TableRows(credentialsId, CredentialHold.ofStandby(epoch, List.copyOf(holds))));
    }

    CompletableFuture<Boolean> exist() {
        return next().thenCompose(found ->
                found.isEmpty() && !isOver ? exist() : CompletableFuture.completedFuture(!found.isEmpty()));
    }

    /** An era's hold is no change, and nor is its confirmation. */
    private boolean changesTables(RedoRecord record) {
        LoggedCommit commit = record.commit();
        return commit.parts().stream().anyMatch(part -> isShared(part.tableId()) && part.tableId() != credentialsId)
                || !holds.containsAll(keysOf(record, credentialsId))
                || (commit.schemaChange() instanceof SchemaChange.Edit change
                        && !(change.edit().tables().isEmpty()
                                && change.edit().droppedIds().isEmpty()));
    }

    public boolean isShared(int tableId) {
        return tableId >= Schema.FIRST_TABLE_ID && tableId != holdersId;
    }
}
