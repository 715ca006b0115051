package io.twinlog.cluster;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.MalformedException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;

/** A named place in a cluster, and the {@code host:port} at which its node listens. */
public record Seat(String name, String address) {
    public static final int MAX_SEATS = 15;

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,62}");
    private static final Pattern ADDRESS = Pattern.compile("[A-Za-z0-9_.:%\\[\\]-]{1,255}:[0-9]{1,5}");

    public Seat {
        name = checkedName(name);
        address = checkedAddress(address);
    }

    /** Parses {@code n1=HOST:PORT,n2=HOST:PORT}, or throws {@link IllegalArgumentException}. */
    public static List<Seat> parseList(String text) {
        return checkedList(Arrays.stream(text.split(",", -1)).map(Seat::parse).toList());
    }

    /** The seats in the order of their names, or {@link IllegalArgumentException} if they cannot form a cluster. */
    public static List<Seat> checkedList(List<Seat> seats) {
        if (seats.isEmpty() || seats.size() > MAX_SEATS) {
            throw new IllegalArgumentException("a cluster has from 1 to " + MAX_SEATS + " seats, not " + seats.size());
        }
        if (seats.stream().map(Seat::name).distinct().count() < seats.size()
                || seats.stream().map(Seat::address).distinct().count() < seats.size()) {
            throw new IllegalArgumentException("two seats have the same name or address");
        }
        return seats.stream().sorted(Comparator.comparing(Seat::name)).toList();
    }

    public static String checkedName(String name) {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException(
                    "a seat's name is up to 63 letters, digits, dots, dashes or underscores");
        }
        return name;
    }

    public static String checkedAddress(String address) {
        if (!ADDRESS.matcher(address).matches()) {
            throw new IllegalArgumentException("a seat's address is of the form HOST:PORT");
        }
        return address;
    }

    public static List<String> names(List<Seat> seats) {
        return seats.stream().map(Seat::name).toList();
    }

    private static Seat parse(String text) {
        String[] parts = text.strip().split("=", 2);
        if (parts.length < 2) {
            throw new IllegalArgumentException("a seat is written NAME=HOST:PORT");
        }
        return new Seat(parts[0], parts[1]);
    }

    public void write(ByteSink out) {
        out.writeString(name).writeString(address);
    }

    public static Seat read(ByteSource in) {
        try {
            return new Seat(in.readString(), in.readString());
        } catch (IllegalArgumentException invalid) {
            throw new MalformedException(String.valueOf(invalid.getMessage()));
        }
    }

    @Override
    public String toString() {
        return name + "=" + address;
    }
}
