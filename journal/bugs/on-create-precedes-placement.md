# In a large apply, `on_create` missed the keys of its own files

**Found by** an independent model tester of the operator's tools.

**How it showed.** With more than 512 KiB of new placements, 28 of 200 handlers found `bank:treasury`. The others
got `nil`.

**Cause.** The placements were divided into records in the order of their names, and each record's objects were
live at once.

**Fix.** The first record creates [every unique key](large-apply-is-partial.md). `find_nearby` can still miss a
placement without a key from a later record. Deferring `on_create` until the last record's version was rejected:
after an interrupted apply, that version may never come.

**Tests.** `FirstChangeCreatesEveryUniqueKey` in `world/change_planner`.

**Cost.** That of the larger first record.

**Second fix.** That version does come if the definition names it: `Content.final_version` makes any later apply
reach it, with empty changes if need be. New objects now await it, so `find_nearby` finds every placement. The cost
is that they exist without their `on_create` until the apply ends, or after an interruption until the next one. The
tests are `on_create_misses_placement.js` and `NewObjectsAwaitTheFinalVersionWhichOtherFilesReachToo`, which caught
that an empty change counted as "up to date".

**Reverted.** The second fix [lost confirmed writes](late-on-create-overwrites-action.md), so `find_nearby` again
misses a placement of a later record.

**Partial fix.** Placements without an `on_create` now precede those with one, starting with those within a cell of a keyed
placement that has one. No object waits, so nothing is overwritten. `fixed/on_create/on_create_misses_placement.js` failed before. No order
serves placements whose handlers search for each other across records (`open/on_create_misses_initialized_placement.js`). That needs
objects that the log hides until the last record.

**Sequel.** [The completion point of `apply`](../edit-completion.md) replaced that order.
