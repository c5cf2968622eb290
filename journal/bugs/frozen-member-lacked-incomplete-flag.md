# A frozen former member lacked the incomplete flag

**Found by** a model developer, in the simulator's new check of groups (seeds 91 and 113). A frame without `is_view_incomplete` kept an object with a link that its partner had lost.

**Cause.** The object had uncoupled and teleported across a border, and was withheld. Only a withheld object whose latest copy was in range set the flag, but the client still showed it at its former position.
That is inferred from the saved versions; both seeds pass with the fix.

**Fix.** Every withheld object sets the flag.

**Tests.** `RandomFaultsTest`, while those seeds keep that order of events.
