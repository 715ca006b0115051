package io.twinlog.bench.wave;

import io.twinlog.bench.load.Errand;
import io.twinlog.bench.load.Words;
import io.twinlog.client.Callback;
import io.twinlog.client.Result;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.Version;

/** One broker's one-shot admissions, releases and subscribes. */
record DeviceErrand(Twinlog client, DevicePrograms programs, Tenancies tenancies)
        implements Errand<DeviceCall, DeviceOrder> {
    @Override
    public void packOrder(DeviceCall call, Words to) {
        call.order().pack(to);
    }

    @Override
    public DeviceOrder unpackOrder(Words from) {
        return DeviceOrder.unpack(from, tenancies);
    }

    @Override
    public void run(DeviceOrder order, Callback callback) {
        programs.runOneShot(client.inEpoch(order.tenancy().epoch), order, callback);
    }

    @Override
    public void packAnswer(DeviceOrder order, Result result, Words to) {
        Answer answer = programs.read(order, result);
        to.put(answer.version().epoch())
                .put(answer.version().position())
                .put(answer.applied() ? 1 : 0)
                .put(answer.previous())
                .put(answer.previousBroker())
                .put(answer.subscriptions());
    }

    @Override
    public void unpackAnswer(Words from, DeviceCall call) {
        Version version = new Version(from.next(), from.next());
        call.take(new Answer(version, from.next() == 1, from.next(), from.next(), from.next()));
    }
}
