package io.twinlog.core.transactions;

import io.twinlog.core.offheap.Touches;
import io.twinlog.core.port.Arrival;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.program.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The programs that one connection has prepared. The loop adds them, and its I/O thread prebuilds calls of them. */
public final class PreparedPrograms {
    private final InlinePlans inlinePlans;
    private volatile AtomicReferenceArray<@Nullable PreparedProgram> byId = new AtomicReferenceArray<>(8);
    private int count;

    public PreparedPrograms(InlinePlans inlinePlans) {
        this.inlinePlans = inlinePlans;
    }

    /** Returns the program that it replaces. */
    public @Nullable PreparedProgram put(int id, PreparedProgram program) {
        if (id >= byId.length()) {
            AtomicReferenceArray<@Nullable PreparedProgram> larger = new AtomicReferenceArray<>(2 * id);
            for (int i = 0; i < byId.length(); i++) {
                larger.set(i, byId.get(i));
            }
            byId = larger;
        }
        PreparedProgram replaced = byId.getAndSet(id, program);
        count += replaced == null ? 1 : 0;
        return replaced;
    }

    /** See {@link Touches}. */
    public int touch() {
        return byId.length();
    }

    public int count() {
        return count;
    }

    /** Null unless the reference is to a prepared program. */
    public @Nullable PreparedProgram find(Command.ProgramRef reference) {
        return reference.inline() == null && reference.preparedId() < byId.length()
                ? byId.get(reference.preparedId())
                : null;
    }

    /** From any thread. It uses the plan of each program's last run, which may be out of date. */
    public List<Arrival> prebuild(List<Request> requests) {
        Frame frame = new Frame();
        List<Arrival> arrivals = new ArrayList<>(requests.size());
        requests.forEach(request -> arrivals.add(prebuild(request, frame)));
        return arrivals;
    }

    private Arrival prebuild(Request request, Frame frame) {
        if (request instanceof Request.Call call && call.command() instanceof Command.WithProgram command) {
            Program inline = command.program().inline();
            if (inline != null) {
                return inlinePlans.prebuild(call, inline, command.arguments(), frame);
            }
            PreparedProgram program = find(command.program());
            Plan plan = program == null ? null : program.lastPlan();
            if (plan != null) {
                return new PrebuiltCall(call, Prebuilt.of(plan, command.arguments(), frame), null);
            }
        }
        return new Arrival.Plain(request);
    }
}
