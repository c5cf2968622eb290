# The history kept records that the log had lost

**Found by.** An independent model tester of the known bugs.

**Symptom.** After `--force-recovery` on an old disk and trimming, the console kept running and
listed a payment that the world lacked.

**Cause.** The only check was to read the last entry again, which fails once it is trimmed. With a
checkpoint at the cursor there was no check at all.

**Fix.** A log can diverge only where a leadership starts. A leader marks its first record, the
state keeps the index and time of the last 256 marks, and each stream reply has them. The reader
compares them with its own state. When it skips to a state, the last mark up to its cursor must not
be later than the cursor's record.

**Test.** `CityFollowerTest.RefusesATrimmedLogThatLostRecordsAfterTheCheckpoint` and
`RefusesALogThatLostRecordsBeforeTheCheckpoint`.

**Rejected options.** Terms repeat after a recovery on an old disk. The reader's cursor record
proves nothing about the entries after it.

**Cost.** Up to 4 KB in the state and in each stream reply. A trimmed loss that is no longer than
the new leader's own Raft entries, usually one, is not detected.

**Mistake.** The first version broke administrators' proposals: the leader matches an applied record
with its pending copy by its bytes, and the mark made them differ.
`AdministrationTest.AnswersProposalThatIsTheFirstRecordOfALeadership` covers it.

**Second fix.** Two losses stayed undetected in unit tests: one that ends among the new leader's Raft entries, and
one whose mark is evicted. The first record of a leadership now has its term, whose jump reveals a forced recovery.
`LogLineage` keeps the records before and after each of the last 256 recoveries, so ordinary elections evict nothing.
It costs about 25 bytes of state, and 35 per recovery; logs without that term replay as before. The tests are
`CityFollowerTest.RefusesATrimmedLogWhoseRaftEntryReplacedTheLastReadRecord` and
`RefusesATrimmedLossWhoseLeaderStartIsEvicted`.
