package io.twinlog.client;

import static io.twinlog.client.ScriptedCluster.A;
import static io.twinlog.client.ScriptedCluster.B;
import static io.twinlog.client.ScriptedCluster.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client gives up on its cluster only on the word of enough of its seats. */
class RefusalTest extends ScriptedTest {
    private final List<WatchEvent> events = new ArrayList<>();
    private Twinlog db;

    @BeforeEach
    void watch() {
        db = cluster.connect();
        var unused = db.watchAsync("memory", List.of(), null, events::add);
        cluster.nextCall().done(10);
        cluster.pass(10);
    }

    private void breakConnections() {
        List.copyOf(cluster.links).forEach(link -> link.breakOff("reset"));
        cluster.pass(5000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"old tokens", "one stranger", "two strangers"})
    void aWatchOutlastsRefusalsWhileOtherSeatsAreOutOfReach(String trouble) {
        cluster.dead.addAll(trouble.equals("two strangers") ? List.of(C) : List.of(B, C));
        if (trouble.equals("old tokens")) {
            cluster.token = "another";
        } else {
            cluster.ofAnotherCluster.addAll(List.of(A, B));
        }
        breakConnections();
        assertThat(events).isEmpty();
        assertThat(failure(write(db))).isInstanceOf(TwinlogException.Refused.class);

        cluster.dead.clear();
        cluster.token = "";
        cluster.ofAnotherCluster.clear();
        assertThat(cluster.nextCall().command()).isInstanceOf(Command.Watch.class);
    }

    @Test
    void aMajorityThatRefusesTheTokenEndsAWatch() {
        cluster.dead.add(C);
        cluster.token = "another";
        breakConnections();
        assertThat(events).singleElement().isInstanceOf(WatchEvent.Ended.class);
        assertThat(failure(write(db)).code()).isEqualTo(ErrorCode.UNAUTHENTICATED);
    }

    @Test
    void soDoesAnotherClusterAtEverySeat() {
        cluster.ofAnotherCluster.addAll(List.of(A, B, C));
        breakConnections();
        assertThat(events).singleElement().isInstanceOf(WatchEvent.Ended.class);
    }

    @Test
    void refusalsFromBeforeTheTokenWorkedEndNoWatchAtTheNextFailover() {
        cluster.token = "another";
        breakConnections();
        cluster.token = "";
        cluster.pass(5000);
        events.clear();
        var unused = db.watchAsync("memory", List.of(), null, events::add);
        cluster.nextCall().done(10);
        cluster.pass(10);

        cluster.frozen.addAll(List.of(B, C));
        cluster.kill(A);
        cluster.pass(100);

        assertThat(events).isEmpty();
    }

    /** A cluster that was restored to two of the old seats and a new one. Only the end of its watch tells a broker to connect anew. */
    @Test
    void aWatchHearsOfARestoreThatLeftASeatBehind() {
        cluster.dead.add(C);
        cluster.ofAnotherCluster.addAll(List.of(A, B));
        breakConnections();
        cluster.pass(120_000);
        assertThat(failure(write(db))).hasMessageContaining("another cluster");
        assertThat(events).as("news of the restore").isNotEmpty();
        assertThat(failure(write(db)).code()).isEqualTo(ErrorCode.INCOMPATIBLE);
    }

    @Test
    void aSeatThatRunsOnAloneAfterTheRestoreDoesNotKeepTheClient() {
        cluster.ofAnotherCluster.addAll(List.of(A, B));
        breakConnections();
        cluster.pass(20_000);
        assertThat(failure(write(db)).code()).isEqualTo(ErrorCode.INCOMPATIBLE);
    }

    @Test
    void aNewClientFindsTheRestoredClusterThoughItsFirstAddressWasLeftBehind() {
        db.close();
        cluster.ofAnotherCluster.addAll(List.of(B, C));
        cluster.elect("");
        cluster.pass(10);
        Twinlog fresh = cluster.connect(Twinlog.options(List.of(A, B, C)));
        cluster.pass(30_000);
        assertThat(failure(write(fresh)).code())
                .as("the restored cluster's calls")
                .isNotEqualTo(ErrorCode.INCOMPATIBLE);

        cluster.elect(B);
        var written = write(fresh);
        cluster.nextCall().done(10);
        cluster.pass(10);
        assertThat(written).isCompleted();
    }

    @Test
    void norDoesItsFirstStaleReadGoToTheSeatThatWasLeftBehind() {
        db.close();
        cluster.ofAnotherCluster.addAll(List.of(B, C));
        cluster.elect(B);
        cluster.pass(10);
        Twinlog fresh = Twinlog.options(List.of(A, B, C)).readFrom(List.of(A)).connect(cluster);
        var unused = fresh.staleReads().runAsync(Prepared.NOTHING, Arguments.none());
        assertThat(cluster.nextCall().node()).isNotEqualTo(A);
    }

    @Test
    void aNewClientTurnsToNoClusterAtAddressesThatItWasNotGiven() {
        db.close();
        cluster.ofAnotherCluster.addAll(List.of(B, C));
        cluster.elect(B);
        cluster.pass(10);
        Twinlog fresh = cluster.connect(Twinlog.options(List.of(A)));
        cluster.pass(30_000);
        assertThat(failure(write(fresh)).code()).isEqualTo(ErrorCode.INCOMPATIBLE);
    }

    @Test
    void aWatchOutlastsAnyOutageWhileStrangersAreAMinority() {
        cluster.dead.addAll(List.of(B, C));
        cluster.ofAnotherCluster.add(A);
        breakConnections();
        cluster.pass(120_000);
        assertThat(events).isEmpty();
    }
}
