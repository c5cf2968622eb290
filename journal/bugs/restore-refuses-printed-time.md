# A restore refused the time that was printed

**Found by.** An independent model tester of the operator's tools.

**Symptom.** "the backup does not have T. It can restore: T", for a full file without increments.

**Cause.** The time was printed in milliseconds and compared in microseconds.

**Fix.** A time in the millisecond of a full file's own selects that file, which is restored whole.

**Test.** `RestoredCutTest.AcceptsThePrintedTimeOfAFullFile`.

**Cost.** None.
