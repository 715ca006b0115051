# `rotate --retire --to` dropped every device

An independent test with real brokers found it. The registry closed, though its token file got the new token a moment later.

**Cause.** `Presence` took the first refusal as final.

**Fix.** A token must be refused for 10 s before the registry ends. Releases and restorations wait meanwhile.

**Test.** `SecuredClusterTest.aRegistryOutlastsATokenThatComesLate`.

**Cost.** A broker whose credential was revoked keeps its devices for 10 s more, as one that is cut off does.
