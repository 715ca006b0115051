package io.twinlog.faults.scenarios;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Every scenario and group of them, by name. */
public final class Catalogue {
    private static final List<String> SHORT = List.of(
            "kill-lock-manager",
            "freeze-lock-manager",
            "cut-off-lock-manager",
            "power-loss",
            "power-loss-strict",
            "power-loss-in-german",
            "dead-proxies",
            "new-addresses",
            "lost-replies",
            "hung-leader",
            "old-disk");

    private final Map<String, List<Scenario>> groups = new LinkedHashMap<>();

    public Catalogue(int churnSeconds, Path libfaketime) {
        groups.put("lock-manager", LockManagerFaults.ALL);
        groups.put("power", PowerFaults.ALL);
        groups.put("disks", DiskFaults.ALL);
        groups.put("old-disks", OldDisks.ALL);
        groups.put("network", NetworkFaults.ALL);
        groups.put("middleboxes", MiddleboxFaults.ALL);
        groups.put("relays", RelayFaults.ALL);
        groups.put("sick-machines", SickMachines.ALL);
        groups.put("copies", CopyFaults.ALL);
        groups.put("seats", SeatChanges.ALL);
        groups.put("clocks", List.of(ClockJumps.with(libfaketime)));
        groups.put("standby", StandbyFaults.ALL);
        groups.put("zones", ZoneFaults.ALL);
        groups.put("endurance", List.of(Churn.lasting(churnSeconds)));
    }

    public List<Scenario> select(List<String> names) {
        return names.stream().flatMap(name -> select(name).stream()).toList();
    }

    private List<Scenario> select(String name) {
        return switch (name) {
            case "short" -> select(SHORT);
            case "all" ->
                select(groups.keySet().stream()
                        .filter(group -> !group.equals("endurance"))
                        .toList());
            default -> groups.containsKey(name) ? groups.get(name) : List.of(named(name));
        };
    }

    private Scenario named(String name) {
        return groups.values().stream()
                .flatMap(List::stream)
                .filter(scenario -> scenario.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no scenario is named " + name + "; see --list"));
    }

    public List<String> describe() {
        List<String> lines = new ArrayList<>();
        groups.forEach((group, scenarios) -> {
            lines.add(group);
            scenarios.forEach(scenario -> lines.add("  %-26s%s".formatted(scenario.name(), scenario.summary())));
        });
        lines.add("short: " + String.join(" ", SHORT));
        lines.add("all: every group but endurance");
        return lines;
    }
}
