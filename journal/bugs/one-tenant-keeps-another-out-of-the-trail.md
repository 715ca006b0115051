# One tenant's kicks kept another's changes out of the trail

- **Found by** an independent test of rights and tenants.
- **How it showed.** With slow disks, kicks of no device filled the node's queue of notes, and the users that another tenant added got no entry.
- **Cause.** A change has no ration, since each was thought to cost a commit. A kick that finds no device costs none. All credentials shared one room.
- **Fix.** Such a kick is noted as a refusal, under the ration. Each credential has some room of its own once the common one is full. A change under a mandate asks for room first, and is refused as `overloaded` without it, so it is never merely counted.
- **Cost.** The waiting notes can take twice the room.
- **Test.** `AuditTrailTest.oneCredentialsChangesLeaveRoomForAnothersAndThenMustWait`, `TenantSafetyTest.everyRefusalOfATenantIsInTheTrailAndAVainKickIsOne`.
