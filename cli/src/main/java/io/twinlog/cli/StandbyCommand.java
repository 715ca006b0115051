package io.twinlog.cli;

import io.twinlog.client.Options;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.command.EpochAboveOption;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.server.admin.Operator;
import io.twinlog.server.admin.SiteNodes;
import io.twinlog.server.admin.SiteStatus;
import io.twinlog.server.json.Records;
import io.twinlog.server.storage.PairingMark;
import io.twinlog.standby.ExtraCommits;
import io.twinlog.standby.Link;
import io.twinlog.standby.Site;
import io.twinlog.standby.Sites;
import io.twinlog.transactions.site.SiteView;
import io.twinlog.transactions.state.RedoRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        description = "Keep a second site up to date, and switch to it.",
        subcommands = {
            StandbyCommand.Start.class,
            StandbyCommand.RunLink.class,
            StandbyCommand.Status.class,
            StandbyCommand.Switch.class,
            StandbyCommand.Promote.class,
            StandbyCommand.Fence.class,
            StandbyCommand.Forget.class,
            StandbyCommand.Export.class
        })
final class StandbyCommand {

    private static String describeTakeOver(SiteStatus site) {
        String primary = "this site is the primary, in epoch " + site.epoch();
        if (site.lastCommit() == null) {
            return primary;
        }
        String kept = primary + ". It has the other site's commits through version " + site.lastCommit();
        return site.hasAll()
                ? kept + ", which is all of them"
                : kept + ". Those acknowledged " + (site.currentAt() == null ? "later" : "after " + site.currentAt())
                        + " may be missing. Once that site is back, see them with: twinlog standby export";
    }

    /** {@code --connect} names the site that the command is about. */
    abstract static class OfTwoSites extends ClientCommand {
        @Option(
                names = "--other",
                paramLabel = "HOST:PORT",
                split = ",",
                required = true,
                description = "Seat addresses of the other site.")
        List<String> addresses = List.of();

        @Option(
                names = "--other-token-file",
                paramLabel = "FILE",
                description = "The credential for the other site. Default: the same as for this one.")
        @Nullable
        Path tokenFile;

        @Override
        final int run(Twinlog db) throws IOException {
            Options others = options.optionsFor(addresses);
            Path file = tokenFile;
            if (file != null) {
                others = others.tokenFile(file);
            }
            try (Twinlog other = others.relayIfOutOfReach().connect()) {
                return run(new Site(db), new Site(other));
            }
        }

        abstract int run(Site own, Site other) throws IOException;
    }

    @Command(
            name = "start",
            description = {
                "Make this site the standby of the other. A running link then copies the tables.",
                "The site loses its own credentials, so use its root token."
            })
    static final class Start extends OfTwoSites {
        @Option(names = "--discard", description = "Drop this site's tables, with any commits that the other lacks.")
        boolean discards;

        @Option(
                names = "--old-backups",
                paramLabel = "PATH",
                split = ",",
                description =
                        "All backups of the primary so far, as files or folders. They are marked, so that a restore asks for --epoch-above.")
        List<Path> oldBackups = List.of();

        @Option(
                names = "--no-old-backups",
                description =
                        "Your word that no backup or copy of the primary's disks so far will be restored without --epoch-above.")
        boolean hasNoOldBackups;

        @Override
        int run(Site own, Site other) throws IOException {
            // This fails below feature level 7, where the backups must stay readable to the older release.
            boolean wasEverPaired = other.look().join().record().wasEverPaired();
            if (oldBackups.isEmpty() && !hasNoOldBackups && !wasEverPaired) {
                throw ErrorCode.BAD_REQUEST.failure(
                        "after a switch, a backup from before now would restore to a lower epoch than clients have seen."
                                + " Have the primary's backups marked with --old-backups PATH, or give --no-old-backups");
            }
            Sites.checkStart(own, other, discards).join();
            PairingMark.putOnAll(oldBackups);
            SiteStatus site = SiteStatus.of(Sites.start(own, other, discards).join());
            // One that has ended meanwhile did not know of the standby.
            PairingMark.putOnAll(oldBackups);
            return report(Records.json(site), "this site is the standby. Keep this running: twinlog standby link");
        }
    }

    @Command(
            name = "link",
            description = {
                "Keep the standby following the primary, whichever is which, until stopped.",
                "It also fences a primary that has been replaced. Run one at each site."
            })
    static final class RunLink extends OfTwoSites {
        @Override
        int run(Site own, Site other) {
            new Link(own, other, new SiteNodes(), System.err::println).run().join();
            return ExitCodes.FAILED;
        }
    }

    @Command(name = "status", description = "Show this site's role, and how far behind it is.")
    static final class Status extends ClientCommand {
        @Override
        int run(Twinlog db) {
            SiteStatus site = new Operator(db).lockManagerStatus().join().site();
            if (site == null) {
                throw ErrorCode.BAD_REQUEST.failure("a standby needs feature level 7 at both sites");
            }
            return report(Records.json(site), site.describe());
        }
    }

    @Command(
            name = "switch",
            description = {
                "Make this standby the primary, and lose nothing. The other site stops its writes first.",
                "It needs a running link, which then makes the other site the standby."
            })
    static final class Switch extends OfTwoSites {
        @Override
        int run(Site own, Site other) {
            SiteStatus site = SiteStatus.of(Sites.switchTo(own, other).join());
            return report(Records.json(site), describeTakeOver(site));
        }
    }

    @Command(name = "promote", description = "Make this site the primary, once it has all commits of a fenced one.")
    static final class Promote extends ClientCommand {
        @Option(
                names = "--force",
                description = "Your word that the other site is stopped or fenced. Its last commits may be missing.")
        boolean isForced;

        @Mixin
        EpochAboveOption epochAbove = new EpochAboveOption();

        @Override
        int run(Twinlog db) {
            SiteView view = new Site(db).promote(isForced, epochAbove.value()).join();
            return report(Records.json(SiteStatus.of(view)), describeTakeOver(SiteStatus.of(view)));
        }
    }

    @Command(
            name = "fence",
            description = "Stop this site's writes, and empty its memory tables, until it is promoted.")
    static final class Fence extends ClientCommand {
        @Override
        int run(Twinlog db) {
            return report(Records.json(SiteStatus.of(new Site(db).fence().join())), "this site takes no writes");
        }
    }

    @Command(
            name = "forget",
            description = {
                "Declare to this primary that the other site is stopped for good, so that no revocation waits for it.",
                "That site can then follow again only after another start."
            })
    static final class Forget extends ClientCommand {
        @Override
        int run(Twinlog db) {
            return report(Records.json(SiteStatus.of(new Site(db).forgetOther().join())), "this site has no standby");
        }
    }

    @Command(
            name = "export",
            description = "Print the commits of this site that the other lacks since it took over, as JSON lines.")
    static final class Export extends OfTwoSites {
        @Override
        int run(Site own, Site other) throws IOException {
            ExtraCommits extra = ExtraCommits.of(own, other).join();
            CommitLines lines = new CommitLines(extra, extra.firstTables(other).join());
            while (!extra.isOver()) {
                for (RedoRecord record : extra.next().join()) {
                    out.println(lines.of(record));
                }
                flush();
            }
            return ExitCodes.OK;
        }
    }
}
