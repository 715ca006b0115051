package io.twinlog.server.json;

import com.fasterxml.jackson.core.JsonGenerator;
import io.twinlog.client.Scan;
import io.twinlog.protocol.Column;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.StepResult;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Writes answers. A transaction's results have the shape of its steps, with null for a step that returned nothing. */
public final class ResultWriter {
    private final JsonGenerator out;
    private final Version version;
    private final List<StepResult> results;
    private final IntFunction<Table> tablesById;
    private final IntFunction<Table> servedTables;
    private final Origins origins;
    private int nextStep;
    private int nextResult;

    interface Origins {
        Scan.Origin of(int tableId, @Nullable String index);
    }

    private ResultWriter(
            JsonGenerator out,
            Version version,
            List<StepResult> results,
            IntFunction<Table> tablesById,
            IntFunction<Table> servedTables,
            Origins origins) {
        this.origins = origins;
        this.servedTables = servedTables;
        this.out = out;
        this.version = version;
        this.results = results;
        this.tablesById = tablesById;
    }

    /** @param servedTables as the node that answered had them, which gave its pages their order */
    static Json.Output transaction(
            Program program,
            Version version,
            List<StepResult> results,
            IntFunction<Table> tablesById,
            IntFunction<Table> servedTables,
            Origins origins) {
        return answer(
                version,
                out -> new ResultWriter(out, version, results, tablesById, servedTables, origins)
                        .writeSteps("results", program.steps()));
    }

    /** An object with the epoch, the version and any more fields. */
    public static Json.Output answer(Version version, Json.Output fields) {
        return answer(version.epoch(), out -> {
            writeVersion(version, out);
            if (version.isBound()) {
                out.writeNullField("fencingToken");
            }
            fields.writeTo(out);
        });
    }

    static void writeVersion(Version version, JsonGenerator out) throws IOException {
        out.writeStringField("version", version.toString());
        if (!version.isBound() && version.diskIndex() != 0) {
            out.writeStringField("cursor", version.toCursor());
        }
    }

    public static Json.Output answer(Version version) {
        return answer(version, _ -> {});
    }

    /** An object with the epoch and more fields, for an answer that has no version. */
    public static Json.Output answer(long epoch, Json.Output fields) {
        return Json.object(out -> {
            out.writeNumberField("epoch", epoch);
            fields.writeTo(out);
        });
    }

    public static Json.Output lease(LeaseId lease, Duration ttl) {
        return answer(lease.granted().epoch(), out -> {
            out.writeStringField("lease", lease.toString());
            out.writeNumberField("ttlMs", ttl.toMillis());
        });
    }

    /** The fields {@code row} and, if it has one, {@code lease}. A row and its lease are always of one epoch. */
    static void writeRowFields(Table table, StoredRow row, long epoch, JsonGenerator out) throws IOException {
        out.writeFieldName("row");
        ValueJson.writeRow(table, row.columns(), out);
        if (row.leaseNumber() != 0) {
            out.writeStringField("lease", new Version(epoch, row.leaseNumber()).toString());
        }
    }

    private void writeSteps(String field, List<Step> steps) throws IOException {
        out.writeArrayFieldStart(field);
        for (Step step : steps) {
            int number = nextStep++;
            if (step instanceof Step.If branch) {
                out.writeStartObject();
                writeSteps("then", branch.then());
                writeSteps("else", branch.otherwise());
                out.writeEndObject();
            } else if (nextResult < results.size() && results.get(nextResult).step() == number) {
                writeResult(step, results.get(nextResult++));
            } else {
                out.writeNull();
            }
        }
        out.writeEndArray();
    }

    private void writeResult(Step step, StepResult result) throws IOException {
        out.writeStartObject();
        switch (result) {
            case StepResult.OneRow found -> {
                StoredRow row = found.row();
                if (row == null) {
                    out.writeNullField("row");
                } else {
                    writeRowFields(tablesById.apply(found.tableId()), row, version.epoch(), out);
                }
            }
            case StepResult.Rows page -> writePage((Step.Scan) step, page);
            case StepResult.Tally tally -> writeTally(((Step.Count) step).scan(), tally);
            case StepResult.Count deleted -> out.writeNumberField("deleted", deleted.count());
        }
        out.writeEndObject();
    }

    private void writeTally(Step.Scan scan, StepResult.Tally tally) throws IOException {
        byte[] last = tally.last();
        out.writeNumberField("count", tally.count());
        if (scan.limit() != Step.Count.ALL) {
            out.writeBooleanField("more", last != null);
        }
        if (last != null) {
            writePosition(servedTables.apply(tally.tableId()), scan, last);
        }
    }

    private void writePosition(Table table, Step.Scan scan, byte[] last) throws IOException {
        out.writeObjectFieldStart("next");
        for (Map.Entry<String, Value> column :
                table.positionOf(scan.index(), last).entrySet()) {
            out.writeFieldName(column.getKey());
            ValueJson.write(column.getValue(), out);
        }
        writeMark(table, scan);
        out.writeEndObject();
    }

    private void writePage(Step.Scan scan, StepResult.Rows page) throws IOException {
        Table table = tablesById.apply(page.tableId());
        out.writeArrayFieldStart("rows");
        BitSet chosen = page.chosen();
        List<String> names = table.definition().columns().stream()
                .map(Column::name)
                .filter(name -> chosen == null || chosen.get(table.slotOf(name)))
                .toList();
        for (StoredRow row : page.rows()) {
            ValueJson.writeColumns(table, names, row.columns(), out);
        }
        out.writeEndArray();
        out.writeBooleanField("more", page.more());
        if (page.last() != null) {
            writePosition(servedTables.apply(page.tableId()), scan, page.last());
        } else if (page.more()) {
            Table served = servedTables.apply(page.tableId());
            Set<String> order = new LinkedHashSet<>();
            if (scan.index() != null) {
                served.index(scan.index())
                        .ifPresent(index -> order.addAll(index.definition().columns()));
            }
            order.addAll(served.definition().key());
            out.writeObjectFieldStart("next");
            ValueJson.writeFields(served, order, page.rows().getLast().columns(), out);
            writeMark(served, scan);
            out.writeEndObject();
        }
    }

    private void writeMark(Table served, Step.Scan scan) throws IOException {

        out.writeStringField(PageMark.FIELD, PageMark.write(origins.of(served.id(), scan.index())));
    }
}
