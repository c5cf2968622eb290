# Area events missed a character at a position that no record ends with

**Found by** independent model testers of the clients and of recorded runs.

**How it showed.** Without a fault or the gap flag, a player missed an event between two teleports of one step, one of an
`on_login` that then teleports it, and one of another district's handler that had just summoned it.

**Cause.** Feeds and trails have one position per record. A borrowed character's teleport shows only at the restore.

**Fix.** Only the log has the order of a record's transactions. `TransientPoses` finds the characters that had a replaced
or borrowed pose in the area. For each, the stream gets a `FeedEvent` without `event` just before the event. A login now
always saves its pose, since the log no longer has the previous one.

**Rejected.** Several trail samples per record: a gateway sees no move after a round trip, so it would not ask. Judging a
lent character by its position after the restore: it would read what was said there during the whole loan.

**Tests.** In `tests/system/reproductions/fixed/`: `area_event_between_teleports.js`, `chat_between_two_teleports_is_lost.js`,
`lent_character_misses_area_event.js`.

**Cost.** A second pass over the operations of a batch with an area event, and one operation per login.

**The checker** also had one position per batch, and reported these deliveries as outside their audience in the
simulator. It now accepts the poses that hold during the event's transaction.

**A regression**, found by an independent model tester of this fix: after an upgrade, the replay moved a stored event for a
borrowed character into the city stream, and a resumed session got it twice. That choice of stream now needs rules version 4.
Test: `EventsTest.AreaEventForABorrowedCharacterIsInTheCityStreamOnlyFromRulesVersion4`.

**A missed case**, found by a random run of the simulator: a lent character entered the borrower's shard one record before the
handler summoned it. The log took only absent characters for borrowed, so it named nobody. A lent one now counts too.
Test: `TransientPosesTest.BorrowedCharacterIsAReceiverAlsoAfterItHasEnteredTheBorrowersShard`.

**Still open**, from the same tester: `open/area_event_between_two_records_is_lost.js`. A loan can end a record between two
teleports of one step, so the log names nobody and no frame samples the pose. Naming the final poses of each `BATCH_ACTIONS` was
considered but not built: n logins with an area event each would add about n²/2 entries to the stream, and an event in the next
record would still be lost. The checker can't detect this loss, because it requires no event at a transient pose. It also takes an
object that a batch teleports and deletes for a borrowed one.
