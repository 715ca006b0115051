/** The folder of a continuous backup: full backups, and the files of the commits that follow them. */
@NullMarked
package io.twinlog.server.backup;

import org.jspecify.annotations.NullMarked;
