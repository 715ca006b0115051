package io.twinlog.broker;

import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;

/** Why a device was refused or disconnected. It is for operators, and says more than a device may be told. */
public enum Cause {
    UNKNOWN_USER("there is no such user"),
    WRONG_PASSWORD("the password is wrong"),
    BAD_ID("the user may not have this client ID"),
    ID_IN_USE("another connection or session has the client ID"),
    LIMIT("its user or tenant has reached its limit"),
    GAVE_UP("it left before it was admitted"),

    USER_DISABLED("its user is disabled, or has just been removed"),
    USER_CHANGED("its user lost the password, a role or the client ID, or has another tenant"),
    USER_IN_DOUBT("its broker missed changes that the change log could not give, so its user may have lost something"),
    NO_USERS("the table of users is missing"),
    BANNED("the client ID is banned"),
    FORBIDDEN_TOPIC("it may not publish to a topic, or to that of its will"),
    BY_BROKER("the broker itself refused or closed it, and its log may say why"),
    UNAVAILABLE("the broker could not use Twinlog"),
    DISPLACED("a later connection took the client ID"),
    KICKED("it was kicked"),

    LEFT("it sent a DISCONNECT"),
    KEEP_ALIVE("it was silent for longer than its keep-alive"),
    BROKER_STOPPED("its broker stopped, or lost its agent's socket"),
    CLOSED("its socket closed, and the broker gave no reason");

    /** Those that a refusal usually has. */
    public static final Set<Cause> OF_REFUSALS = Set.copyOf(EnumSet.range(UNKNOWN_USER, KICKED));

    public static final Set<Cause> OF_DISCONNECTIONS = Set.copyOf(EnumSet.range(USER_DISABLED, CLOSED));

    private final String description;

    Cause(String description) {
        this.description = description;
    }

    public String description() {
        return description;
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    static Cause of(Denied.Reason reason, Login login) {
        return switch (reason) {
            case BAD_USER -> login.refusal().orElse(USER_CHANGED);
            case BAD_ID -> BAD_ID;
            case ID_IN_USE -> ID_IN_USE;
            case LIMIT -> LIMIT;
            case KICKED -> KICKED;
            case BANNED -> BANNED;
        };
    }

    static Cause of(ConnectionListener.Why why, Login login) {
        return switch (why) {
            case DISPLACED -> DISPLACED;
            case KICKED -> KICKED;
            case USER -> login.refusal().orElse(USER_CHANGED);
            case CLOSED -> UNAVAILABLE;
        };
    }
}
