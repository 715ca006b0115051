/** What a node keeps so that an operator can see who is doing what: samples of its calls, its slow calls, and notes for the audit trail. */
@NullMarked
package io.twinlog.node.activity;

import org.jspecify.annotations.NullMarked;
