/** The process that gives a broker in any language its users, permissions and client IDs. docs/agent.md has its protocols. */
@NullMarked
package io.twinlog.agent;

import org.jspecify.annotations.NullMarked;
