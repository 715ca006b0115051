package io.twinlog.faults.stage;

/** The cluster did not do what a scenario requires. */
public final class BrokenExpectation extends IllegalStateException {
    private static final long serialVersionUID = 1;

    private BrokenExpectation(String message) {
        super(message);
    }

    public static void expect(boolean holds, String otherwise) {
        if (!holds) {
            throw new BrokenExpectation(otherwise);
        }
    }
}
