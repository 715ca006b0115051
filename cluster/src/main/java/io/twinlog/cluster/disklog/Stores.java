package io.twinlog.cluster.disklog;

import io.twinlog.ports.Ports;
import io.twinlog.ports.Store;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reopens a disk's two stores, and sets their files aside when the disk gives up its id. */
final class Stores {
    private record SettingAside(Store store, Runnable done) {}

    private final Store log;
    private final Store tables;
    private final Generation life;

    /** The stores that are about to be set aside. Their faults no longer matter. */
    private List<Store> doomed = List.of();

    private @Nullable SettingAside settingAside;
    private boolean setAsideDiscarded;

    Stores(Ports ports, Generation life) {
        this.log = ports.logStore();
        this.tables = ports.tableStore();
        this.life = life;
    }

    /** Returns whether the damage is in files that the disk still relies on. */
    boolean onDamage(Store store) {
        if (settingAside != null && settingAside.store().equals(store)) {
            // A store that fails forgets what it was doing.
            setAside(store, settingAside.done());
            return false;
        }
        return !doomed.contains(store);
    }

    boolean areDoomed() {
        return !doomed.isEmpty();
    }

    void doomBoth() {
        setAsideDiscarded = false;
        doomed = List.of(log, tables);
    }

    /** Runs {@code opened} once both stores are open again. If the tables are doomed, it runs {@code replaceTables} instead. */
    void reopen(Runnable opened, Runnable replaceTables) {
        settingAside = null;
        if (doomed.contains(log)) {
            setAside(log, life.during(replaceTables));
        } else if (doomed.isEmpty()) {
            log.reopen(life.during(() -> tables.reopen(life.during(opened))));
        } else {
            log.reopen(life.during(replaceTables));
        }
    }

    /** Returns the step that sets the tables aside, for when the log says that they belong to nobody. */
    Runnable doomTables(Runnable done) {
        doomed = List.of(tables);
        Runnable emptied = life.during(() -> {
            doomed = List.of();
            done.run();
        });
        return () -> setAside(tables, emptied);
    }

    /** Sets the tables aside, and leaves the log as it is. */
    void emptyTables(Runnable done) {
        setAsideDiscarded = false;
        setAside(tables, life.during(done));
    }

    /** Whatever is set aside, now or next, stays until an operator deletes it. */
    void keepSetAside(Runnable done) {
        log.keepSetAside(life.during(() -> tables.keepSetAside(life.during(done))));
    }

    /** Both stores stay in use, and a copy of each stays until an operator deletes it. */
    void keepCopy(Runnable done) {
        tables.keepCopy(life.during(() -> log.keepCopy(life.during(done))));
    }

    void discardSetAside() {
        if (!setAsideDiscarded) {
            setAsideDiscarded = true;
            log.discardSetAside();
            tables.discardSetAside();
        }
    }

    private void setAside(Store store, Runnable done) {
        SettingAside attempt = new SettingAside(store, done);
        settingAside = attempt;
        store.setAside(() -> {
            if (attempt.equals(settingAside)) {
                settingAside = null;
                done.run();
            }
        });
    }
}
