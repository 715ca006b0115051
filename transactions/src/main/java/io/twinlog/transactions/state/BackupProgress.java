package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Version;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;

/**
 * What backups have reported to the cluster. Each part is zero until one has.
 *
 * @param followers by the id of each continuous backup, the version up to which it needs no commit
 * @param begun by the owner of some of those, the version at which its first began
 * @param fullMillis when the last full backup began
 * @param continuousMillis the time that a continuous backup has reached
 */
public record BackupProgress(
        Map<Long, Version> followers, Map<Integer, Version> begun, long fullMillis, long continuousMillis) {
    public static final BackupProgress NONE = new BackupProgress(Map.of(), 0, 0);

    /** The id that all followers share below feature level 6. Any credential may be its owner. */
    public static final long UNNAMED = 0;

    public static final int MOST_FOLLOWERS = 64;

    /** No commit has this version. In place of the unnamed follower's, it announces a list. */
    private static final Version LIST_FOLLOWS = new Version(0, 1);

    public BackupProgress {
        Map<Long, Version> sorted = new TreeMap<>(followers);
        sorted.values().removeIf(version -> version.epoch() == 0);
        while (sorted.size() > MOST_FOLLOWERS) {
            sorted.values().remove(Collections.min(sorted.values()));
        }
        followers = Collections.unmodifiableMap(sorted);
        Map<Integer, Version> owners = new TreeMap<>(begun);
        owners.keySet()
                .retainAll(sorted.keySet().stream()
                        .filter(id -> id != UNNAMED)
                        .map(BackupProgress::ownerOf)
                        .toList());
        begun = Collections.unmodifiableMap(owners);
    }

    public BackupProgress(Map<Long, Version> followers, long fullMillis, long continuousMillis) {
        this(followers, Map.of(), fullMillis, continuousMillis);
    }

    public BackupProgress(Version followed, long fullMillis, long continuousMillis) {
        this(Map.of(UNNAMED, followed), fullMillis, continuousMillis);
    }

    /** The id under which a credential's folder is listed. Its upper half stands for the credential's name. */
    public static long idOf(String credential, long folder) {
        return (long) ownerMark(credential) << Integer.SIZE | Integer.toUnsignedLong(Long.hashCode(folder)) | 1;
    }

    private static int ownerMark(String credential) {
        byte[] name = credential.getBytes(StandardCharsets.UTF_8);
        return LoggedCommit.checksum(name, 0, name.length);
    }

    private static int ownerOf(long follower) {
        return (int) (follower >> Integer.SIZE);
    }

    /** Several followers may share an id, so one can lack a commit that their entry has passed. */
    public boolean mayHaveBegunBefore(Version commit) {
        return followers.containsKey(UNNAMED) || begun.values().stream().anyMatch(since -> since.compareTo(commit) < 0);
    }

    public BackupProgress of(String credential) {
        return ofOwnerOf(idOf(credential, 0));
    }

    private BackupProgress ofOwnerOf(long follower) {
        Map<Long, Version> own = new TreeMap<>(followers);
        own.keySet().removeIf(id -> id != UNNAMED && ownerOf(id) != ownerOf(follower));
        return new BackupProgress(own, begun, fullMillis, continuousMillis);
    }

    /** Whether some follower has yet to save the commit of this version. */
    public boolean awaits(Version commit) {
        return followers.values().stream().anyMatch(followed -> followed.compareTo(commit) < 0);
    }

    public BackupProgress updatedBy(BackupProgress news) {
        Map<Long, Version> all = new TreeMap<>(followers);
        if (!news.followers.isEmpty()) {
            all.remove(UNNAMED);
        }
        all.putAll(news.followers);
        Map<Integer, Version> owners = new TreeMap<>(news.begun);
        owners.putAll(begun);
        return new BackupProgress(
                all,
                owners,
                news.fullMillis == 0 ? fullMillis : news.fullMillis,
                news.continuousMillis == 0 ? continuousMillis : news.continuousMillis);
    }

    /** No follower can go back to what its credential's others have passed, since values that were dropped may lie there. */
    public BackupProgress notBefore(BackupProgress known, Version head) {
        Map<Long, Version> raised = new TreeMap<>(followers);
        raised.replaceAll((id, version) -> {
            Version earliest = known.ofOwnerOf(id).followers.values().stream()
                    .reduce(head, BinaryOperator.minBy(Version::compareTo));
            return version.compareTo(earliest) < 0 ? earliest : version;
        });
        Map<Integer, Version> owners = new TreeMap<>();
        raised.forEach((id, version) ->
                owners.put(ownerOf(id), known.followers.containsKey(UNNAMED) ? Version.ZERO : version));
        return new BackupProgress(raised, owners, fullMillis, continuousMillis);
    }

    BackupProgress withFollowersAt(Predicate<Version> kept) {
        Map<Long, Version> left = new TreeMap<>(followers);
        left.values().removeIf(kept.negate());
        return new BackupProgress(left, begun, fullMillis, continuousMillis);
    }

    ByteSink write(ByteSink out) {
        if (followers.keySet().stream().allMatch(id -> id == UNNAMED)) {
            followers.getOrDefault(UNNAMED, Version.ZERO).write(out);
        } else {
            LIST_FOLLOWS.write(out);
            out.writeList(
                    followers.entrySet(), (follower, to) -> follower.getValue().write(to.writeLong(follower.getKey())));
            out.writeList(begun.entrySet(), (owner, to) -> owner.getValue().write(to.writeInt(owner.getKey())));
        }
        return out.writeVarLong(fullMillis).writeVarLong(continuousMillis);
    }

    static BackupProgress read(ByteSource in) {
        Version unnamed = Version.read(in);
        Map<Long, Version> followers = new TreeMap<>(Map.of(UNNAMED, unnamed));
        for (int left = unnamed.equals(LIST_FOLLOWS) ? in.readVarInt() : 0; left > 0; left--) {
            followers.put(in.readLong(), Version.read(in));
        }
        Map<Integer, Version> begun = new TreeMap<>();
        for (int left = unnamed.equals(LIST_FOLLOWS) ? in.readVarInt() : 0; left > 0; left--) {
            begun.put(in.readInt(), Version.read(in));
        }
        return new BackupProgress(followers, begun, in.readVarLong(), in.readVarLong());
    }
}
