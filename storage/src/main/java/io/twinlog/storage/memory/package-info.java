/**
 * The memory tables: opaque keys and values kept off the Java heap, which many threads may use at once.
 *
 * <p>Start at {@link io.twinlog.storage.memory.TableAccess}. Its {@code KeyCursor} finds and latches a key's place, in a
 * {@code Bucket} of a {@code HashIndex} or in a {@code TreeNode}, and its {@code RowEditor} changes what is there.
 */
@NullMarked
package io.twinlog.storage.memory;

import org.jspecify.annotations.NullMarked;
