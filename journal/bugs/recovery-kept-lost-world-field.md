# A forced recovery kept the world field of a lost transaction

- **Found by** an independent model tester of the log.
- **Symptom.** A handler paid a prize and set `is_prize_paid`. After the recovery the field was set, and the prize was
  gone.
- **Cause.** Another shard merged the field without a dependency, and sent it back.
- **Fix.** A merge saves an observation of its sender.
- **Test.** `ForcedRecoveryTest.LostAssignmentOfAWorldFieldIsAGap`.
- **Wrong guess.** At first every shard passed a merged field on at once. A third shard then depended on the relaying
  one, whose recovery had a needless gap (`ReadsOfSurvivingRecordsAndALostReservationAreNoGap`). A merged field is now
  relayed one repetition later.
