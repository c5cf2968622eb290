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

**Still open.** Two `CityFollowerTest.KnownDefect...` tests show the undetected losses. Neither was run on
the real programs. In both the history records a gap after the lost records, but keeps them.

- A Raft entry replaces the last record that was read. The mark is on the leader's first record, which
  follows its Raft entries, so a loss that ends among those looks like an intact log. An exact check needs
  the index of the last record before each mark in the state, which is a format change. Checking only the
  index right before a mark would miss a leadership that starts with several Raft entries.
- The mark is evicted. The state then has no evidence either way. A refusal would make operators discard
  an intact history after a long outage of the console, and unlimited marks would grow every stream reply.
