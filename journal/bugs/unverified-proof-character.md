# A client chose a feed topic of its gateway

**Found by** an independent model tester who reviewed the code; it was not run on the real programs.

**Cause.** `hello.session.character` became a subscription before anything verified it. With the ids of
the gateway's two probe topics, a client could hide a silent leader from that gateway.

**Fix.** The proof's HMAC covers the character ([resumed-session-rights.md](resumed-session-rights.md)),
so an id that no gateway issued is ignored. Refusing only the two ids would have left every
other topic.

**Test.** `ClaimedCharacterTest.DoesNotHideASilentLeader`. **Cost:** none.
