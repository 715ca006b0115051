package io.twinlog.simulation.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.node.replica.Engine;
import io.twinlog.transactions.state.BrokenTablesError;
import io.twinlog.transactions.state.MemoryTables;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In a process, an error that leaves a worker or the loop stops the node. Here it ends the simulation. */
class BrokenTablesTest extends EngineScenario {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTableThatFailsInTheMiddleOfAChangeStopsTheNode(boolean mixed) {
        Engine engine = manager().node().engine();
        MemoryTables tables = engine.stillMemory().tables();
        int id = engine.memory().schema().table(MEMORY).id();
        var _ = tables.store(engine.stopWorkers())
                .createIndex(
                        tables.table(id),
                        (_, _) -> {
                            throw new IllegalStateException("the index is broken");
                        },
                        100);

        assertThatThrownBy(() -> await(mixed ? increment(db, "a", MEMORY, DISK) : increment(db, "a", MEMORY)))
                .satisfiesAnyOf(
                        thrown -> assertThat(thrown).isInstanceOf(BrokenTablesError.class),
                        thrown -> assertThat(thrown).hasCauseInstanceOf(BrokenTablesError.class));
    }
}
