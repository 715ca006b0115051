package io.twinlog.protocol.program;

import static io.twinlog.protocol.program.Step.RowOperation.DELETE;
import static io.twinlog.protocol.program.Step.RowOperation.GET_FOR_UPDATE;
import static io.twinlog.protocol.program.Step.RowOperation.INSERT;
import static io.twinlog.protocol.program.Step.RowOperation.PUT;
import static io.twinlog.protocol.program.Step.RowOperation.UPDATE;
import static io.twinlog.protocol.program.Step.RowOperation.UPSERT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class FootprintTest {
    private static final String DISK = "disk";
    private static final Step MEMORY_WRITE = new Step.Row(PUT, "memory", Map.of(), null, null, true);

    static Stream<List<Step>> mustChangeTheDisk() {
        return Stream.of(
                List.of(plain(PUT)),
                List.of(plain(INSERT)),
                List.of(plain(UPSERT), plain(UPDATE)),
                List.of(expecting(UPDATE)),
                List.of(expecting(DELETE)),
                List.of(plain(DELETE), plain(PUT)),
                List.of(either(List.of(plain(PUT)), List.of(plain(INSERT)))));
    }

    static Stream<List<Step>> mayLeaveTheDiskAlone() {
        return Stream.of(
                List.of(),
                List.of(expecting(GET_FOR_UPDATE)),
                List.of(plain(UPDATE)),
                List.of(plain(DELETE)),
                List.of(plain(PUT), expecting(DELETE)),
                List.of(plain(PUT), new Step.DeletePrefix(DISK, Map.of(), true)),
                List.of(either(List.of(plain(PUT)), List.of())),
                List.of(either(List.of(plain(PUT)), List.of()), expecting(DELETE)),
                List.of(plain(PUT), either(List.of(), List.of(plain(DELETE)))));
    }

    @ParameterizedTest
    @MethodSource("mustChangeTheDisk")
    void aSureDiskWriteRulesOutACommitInMemory(List<Step> steps) {
        assertThat(inParts(steps).add(part(MEMORY_WRITE)).mayCommitInMemory(DISK::equals))
                .isFalse();
    }

    @ParameterizedTest
    @MethodSource("mayLeaveTheDiskAlone")
    void anyOtherLeavesItToTheMemoryWrites(List<Step> steps) {
        assertThat(inParts(steps).mayCommitInMemory(DISK::equals)).isFalse();
        assertThat(inParts(steps).add(part(MEMORY_WRITE)).mayCommitInMemory(DISK::equals))
                .isTrue();
    }

    private static Footprint inParts(List<Step> steps) {
        Footprint footprint = new Footprint();
        steps.forEach(step -> footprint.add(part(step)));
        return footprint;
    }

    private static Program part(Step step) {
        return new Program(List.of(step));
    }

    private static Step plain(Step.RowOperation operation) {
        return new Step.Row(operation, DISK, Map.of(), null, null, true);
    }

    private static Step expecting(Step.RowOperation operation) {
        return new Step.Row(operation, DISK, Map.of(), Map.of(), null, true);
    }

    private static Step either(List<Step> then, List<Step> otherwise) {
        return new Step.If(new Condition.Found(0), then, otherwise);
    }
}
