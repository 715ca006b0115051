package io.twinlog.bench.wave;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.Terms.arg;

import io.twinlog.bench.load.Call;
import io.twinlog.bench.load.Clients;
import io.twinlog.bench.load.Draws;
import io.twinlog.bench.load.Flow;
import io.twinlog.bench.load.Names;
import io.twinlog.bench.load.Traffic;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.protocol.ErrorCode;
import java.util.SplittableRandom;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;

/** Current reads of users, on whichever node each broker's client reads from. They keep their own rate whatever the wave's. */
final class LookUps implements Traffic {
    private final WaveOptions options;
    private final Clients clients;
    private final Revisions revisions;
    private final SplittableRandom random;
    private final DiscreteSampler userRanks;
    private final RowStep get;
    private final Prepared program;

    LookUps(WaveOptions options, WaveTables tables, Clients clients, Revisions revisions) {
        this.options = options;
        this.clients = clients;
        this.revisions = revisions;
        random = new SplittableRandom(~options.seed);
        userRanks = Draws.zipf(random, options.userCount(), options.userSkew);
        Steps steps = new Steps();
        get = steps.get(tables.users.name(), with("name", arg(0)));
        program = steps.prepare();
    }

    @Override
    public double arrivalsPerSecond(double rate) {
        return options.readRate;
    }

    @Override
    public Call arrive() {
        return new LookUp(userRanks.sample() - 1, random.nextInt(options.brokers));
    }

    @Override
    public Flow flow() {
        return Flow.READS;
    }

    private final class LookUp extends Call {
        private final int user;
        private final int broker;
        private int floor;
        private long seen;

        LookUp(int user, int broker) {
            this.user = user;
            this.broker = broker;
        }

        @Override
        public int broker() {
            return broker;
        }

        @Override
        protected boolean send() {
            floor = revisions.floor(user);
            clients.broker(broker).reads().run(program, reusedArguments().add(Names.name(user)), this);
            return true;
        }

        @Override
        protected void read(Result given) {
            seen = given.row(get).orElseThrow().getLong("revision");
        }

        @Override
        protected void check() {
            revisions.read(user, floor, seen);
        }

        @Override
        protected boolean attemptFailed(ErrorCode code) {
            return code.retryable();
        }

        @Override
        public String toString() {
            return "a look-up of user " + user;
        }
    }
}
