# A token with `nbf` could not resume its session

**Found by** an independent model tester who reviewed the code. Such a player had no standby, and a
gateway crash ended its session.

**Cause.** A resumption skipped the expiry by passing the earliest possible time, which precedes every `nbf`.

**Fix.** `verify_token` takes an optional time, and without one checks neither claim.

**Test.** `SessionProofTest.TokenWithStartTimeSurvivesAGatewayCrash`. **Cost:** none.
