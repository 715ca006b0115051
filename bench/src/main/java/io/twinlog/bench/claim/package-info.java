/** The part of an admission that other stores can run too, for side-by-side figures. */
@NullMarked
package io.twinlog.bench.claim;

import org.jspecify.annotations.NullMarked;
