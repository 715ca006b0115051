/** Who may connect and what they may do: TLS, certificates, credentials and rights. */
@NullMarked
package io.twinlog.server.security;

import org.jspecify.annotations.NullMarked;
