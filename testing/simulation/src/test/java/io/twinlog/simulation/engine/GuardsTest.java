package io.twinlog.simulation.engine;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.Steps;
import io.twinlog.ports.Access;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.wire.Wire;
import java.lang.reflect.Proxy;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GuardsTest extends EngineScenario {
    private static final Access BROKEN = (Access) Proxy.newProxyInstance(
            Access.class.getClassLoader(), new Class<?>[] {Access.class}, (_, method, arguments) -> {
                if (method.getName().equals("check")) {
                    throw new IllegalStateException("the check is broken");
                }
                return method.invoke(Access.OPEN, arguments);
            });

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBugInACheckIsLoggedAndDoesNotLeaveTheWorker(boolean prepared) {
        RawSession client = new RawSession(cluster, manager(), Wire.HIGHEST_VERSION, BROKEN).attach(77);
        Steps get = steps(steps -> steps.get(MEMORY, id("a")));

        client.send(prepared ? new Request.Prepare(1, get.toProgram()) : client.call(1000, get));

        // The simulator ends at any logged error, which a process does not.
        assertThatThrownBy(() -> cluster.runFor(SECOND))
                .hasMessageContaining("logged an error: The check of a request");
    }
}
