package io.twinlog.registry;

import static io.twinlog.client.Terms.equal;
import static io.twinlog.client.Terms.value;

import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.Row;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.StepResult;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Shrinks a clean-up whose deletes by prefix are too large for one transaction. */
final class PagedCleanUp {
    private static final int PAGE = 1000;
    private static final Step NOTHING = new Step.If(equal(value(true), value(true)), List.of(), List.of());

    private PagedCleanUp() {}

    /** Deletes some of the rows that the program would delete by prefix. Yields whether there were any. */
    static CompletableFuture<Boolean> deleteAPage(Twinlog db, Program cleanUp, Arguments arguments) {
        Program listing = new Program(asReads(cleanUp.steps()));
        return db.runAsync(Prepared.once(listing), arguments).thenCompose(listed -> {
            List<Row> rows = firstPage(cleanUp.allSteps(), listed);
            Steps deletes = new Steps();
            rows.forEach(row -> deletes.delete(row.table().name(), row.key()).quiet());
            return rows.isEmpty()
                    ? CompletableFuture.completedFuture(false)
                    : db.runAsync(deletes).thenApply(deleted -> true);
        });
    }

    private static List<Row> firstPage(List<Step> cleanUp, Result listed) {
        for (StepResult result : listed.steps()) {
            if (cleanUp.get(result.step()) instanceof Step.DeletePrefix
                    && result instanceof StepResult.Rows page
                    && !page.rows().isEmpty()) {
                return page.rows().stream()
                        .map(row -> listed.toRow(page.tableId(), row))
                        .toList();
            }
        }
        return List.of();
    }

    /** Each step keeps its number, since later ones may refer to it. */
    private static List<Step> asReads(List<Step> steps) {
        return steps.stream().map(PagedCleanUp::asRead).toList();
    }

    private static Step asRead(Step step) {
        if (step instanceof Step.DeletePrefix range) {
            return new Step.Scan(
                    range.table(),
                    null,
                    range.prefix(),
                    Map.of(),
                    Map.of(),
                    Map.of(),
                    PAGE,
                    false,
                    new Step.Selection(false, range.startsWith(), null),
                    null);
        } else if (step instanceof Step.If branch) {
            return new Step.If(branch.condition(), asReads(branch.then()), asReads(branch.otherwise()));
        } else if (step instanceof Step.Row row && row.operation() == Step.RowOperation.DELETE) {
            return new Step.Row(Step.RowOperation.GET, row.table(), row.values(), row.expect(), null, true);
        }
        return step instanceof Step.OnTable onTable && onTable.writes() ? NOTHING : step;
    }
}
