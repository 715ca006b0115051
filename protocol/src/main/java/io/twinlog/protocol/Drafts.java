package io.twinlog.protocol;

import java.util.regex.Pattern;

/** A draft is a table that is filled under a name which nobody looks for, until {@link Command.FinishDraft}. From feature level 6. */
public final class Drafts {
    private static final char MARK = '~';
    private static final Pattern NAME = Pattern.compile("[^~]+~draft-[0-9a-f]{1,8}");

    private Drafts() {}

    public static String nameFor(String table, int random) {
        return table + MARK + "draft-" + Integer.toHexString(random);
    }

    public static boolean isDraft(String name) {
        return name.indexOf(MARK) >= 0 && NAME.matcher(name).matches();
    }

    /** The name that a draft will get, or any other table's own. */
    public static String finalName(String name) {
        return isDraft(name) ? name.substring(0, name.indexOf(MARK)) : name;
    }
}
