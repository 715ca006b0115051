# An acceptor that was added later escaped the check of login modules

**Found by** a review.

**How it showed.** On such an acceptor, a guest module before Twinlog's accepted every user.

**Cause.** The domains were checked only at the broker's start.

**Fix.** Each login through an acceptor's own domain checks that domain, and is refused if it is unsafe.

**Cost.** A look at `login.config`, which is in memory, for each such login.

**Test.** `ProtocolRulesTest.aLaterAcceptorWhoseGuestWouldOverruleTwinlogAdmitsNobody`.
