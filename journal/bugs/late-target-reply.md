# A late target reply decided another login's action

**Found by** an independent model tester who followed earlier leads. A valid `remote_pay` got the
`out_of_range` of a `grapple` that the previous login had sent.

**Cause.** The node matched a `TargetReply` by actor and action sequence. A login discards the
unapplied actions, so their sequences are used again. An action with two parties also used one
sequence for both targets.

**Fix.** Each wait for one target draws a number from its session's counter, as scripts already did,
and only a reply with that number counts. Adding the login epoch would have left the second case.

**Other matches by sequence.** The console had the same fault ([console-result-shift.md](console-result-shift.md)).
Trail requests have their own counter. A client's `backlog` is matched by sequence, which is right
only if no other session of the account acted in between; the C++ manual said so, and the TypeScript
manual now does.

**Test.** `TargetReplyTest.LateReplyDoesNotDecideTheActionOfALaterLogin`. **Cost:** none.
