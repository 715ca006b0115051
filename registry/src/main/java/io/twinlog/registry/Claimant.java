package io.twinlog.registry;

/**
 * Who asks for a client ID, in a registry that keeps IDs {@linkplain Registry.Builder#byUser by user}.
 *
 * @param isEntitled whether the ID is this user's by right, so that it may take it from any other
 */
public record Claimant(String user, boolean isEntitled) {
    /** The rule that the registry's transactions follow, for a broker that must apply it to its own connections first. */
    public boolean mayDisplace(Claimant owner) {
        return isEntitled || user.equals(owner.user);
    }
}
