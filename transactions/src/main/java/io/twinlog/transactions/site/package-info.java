/** What an operator or a link asks of a site, and what it answers. The lock manager runs these as {@code SiteOperations}. */
@NullMarked
package io.twinlog.transactions.site;

import org.jspecify.annotations.NullMarked;
