package io.twinlog.simulation.world;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.Lane;
import io.twinlog.ports.LifelineEnd;
import io.twinlog.ports.PeerNetwork;
import io.twinlog.ports.WriteBatch;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** A fake that is kinder than it claims would let every seed pass. */
class FakesTest {
    private final World world = new World(1, Trace.silent());
    private final Network network = new Network(world);
    private final Host one = network.addHost("one");
    private final Host two = network.addHost("two");
    private final List<String> heard = new ArrayList<>();

    @Test
    void aCrashKeepsWhatWasSyncedAndAnyPrefixOfTheRest() {
        Set<Integer> kept = new TreeSet<>();
        for (int attempt = 0; attempt < 100; attempt++) {
            Disk disk = new Disk(world, "disk");
            Task task = one.spawn();
            DiskStore store = new DiskStore(world, task, disk);
            for (byte key = 0; key < 5; key++) {
                store.write(new WriteBatch().put(new byte[] {key}, new byte[0]), key == 1, () -> {});
                world.runFor(SECOND);
            }
            task.kill();
            assertThat(disk.rows().lastKey()[0] + 1).isEqualTo(disk.rows().size());
            kept.add(disk.rows().size());
        }
        assertThat(kept).containsExactly(2, 3, 4, 5);
    }

    @Test
    void anAddedReadOrComponentChangesNoFlush() {
        World busier = new World(7, world.trace());
        new Disk(busier, "other").flushTime();
        Disk read = new Disk(busier, "disk");
        read.readTime();
        busier.dice().nextLong();
        Disk unread = new Disk(new World(7, world.trace()), "disk");
        assertThat(List.of(read.flushTime(), read.flushTime())).containsExactly(unread.flushTime(), unread.flushTime());
    }

    @Test
    void aHungDiskFinishesLateAndAFullOneNever() {
        Disk disk = new Disk(world, "disk");
        DiskStore store = new DiskStore(world, one.spawn(), disk);
        store.listen((failed, fault, detail) -> heard.add(fault.name()));
        disk.hang(2 * SECOND, false);
        store.write(new WriteBatch(), true, () -> heard.add("first"));
        world.runFor(SECOND);
        assertThat(heard).isEmpty();
        world.runFor(2 * SECOND);
        disk.setFull(true);
        store.write(new WriteBatch(), true, () -> heard.add("second"));
        world.runFor(SECOND);
        assertThat(heard).containsExactly("first", "WRITE_FAILED");
    }

    @Test
    void aDeadProcessClosesAndRefusesButADeadHostIsSilent() {
        PeerPort sender = listen(one.spawn());
        Task receiver = two.spawn();
        listen(receiver);
        ping(sender);
        receiver.kill();
        ping(sender);
        ping(sender);
        assertThat(heard).containsSubsequence("message", "closed", "refused");
        heard.clear();
        two.setPowered(false);
        ping(sender);
        assertThat(heard).isEmpty();
    }

    @Test
    void aPausedProcessTakesItsMessagesWhenItWakes() {
        PeerPort sender = listen(one.spawn());
        Task receiver = two.spawn();
        listen(receiver);
        receiver.pause();
        ping(sender);
        assertThat(heard).containsExactly("connected");
        receiver.resume();
        world.runFor(SECOND);
        assertThat(heard).containsExactly("connected", "message");
    }

    @Test
    void aSocketKeepsItsOrderAcrossACut() {
        ByteArrayOutputStream received = new ByteArrayOutputStream();
        two.spawn()
                .accept(socket -> socket.read(new Socket.Reader() {
                    @Override
                    public void onBytes(byte[] bytes) {
                        received.writeBytes(bytes);
                    }

                    @Override
                    public void onClosed() {
                        heard.add("closed");
                    }
                }));
        List<Socket> opened = new ArrayList<>();
        Socket.connect(network, one.spawn(), two.address(), opened::add, () -> heard.add("refused"));
        world.runFor(SECOND);
        network.cutOneWay(one, two);
        byte[] sent = new byte[3000];
        world.dice().nextBytes(sent);
        for (int at = 0; at < sent.length; at += 3) {
            opened.getFirst().write(new byte[] {sent[at], sent[at + 1], sent[at + 2]});
        }
        opened.getFirst().close();
        world.runFor(SECOND);
        assertThat(received.size()).isZero();
        network.heal();
        world.runFor(SECOND);
        assertThat(received.toByteArray()).isEqualTo(sent);
        assertThat(heard).containsExactly("closed");
    }

    private void ping(PeerPort sender) {
        sender.send(two.address(), Lane.CONTROL, new byte[] {1});
        world.runFor(SECOND);
    }

    private PeerPort listen(Task task) {
        PeerPort port = new PeerPort(network, task);
        port.listen(new PeerNetwork.Listener() {
            @Override
            public void onMessage(byte[] message) {
                heard.add("message");
            }

            @Override
            public void onConnected(String address) {
                heard.add("connected");
            }

            @Override
            public void onClosed(String address) {
                heard.add("closed");
            }

            @Override
            public void onRefused(String address) {
                heard.add("refused");
            }

            @Override
            public long process() {
                return 1;
            }

            @Override
            public void onLifelineEnded(long process, LifelineEnd end) {}
        });
        return port;
    }
}
