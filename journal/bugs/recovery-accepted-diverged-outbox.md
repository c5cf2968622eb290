# A forced recovery accepted a diverged outbox

- **Found by** an independent model tester of the log.
- **Symptom.** The survivor was a former leader with an unsaved departure of alice. Lost records had given the same
  sequence to bob. The fence passed, alice was destroyed, and bob existed twice.
- **Cause.** The fence compared sequences without terms.
- **Fix.** An import, its acknowledgement and a copied definition save the sender's term. A survivor that ends in an
  earlier term has a gap. The repair tells the two groups apart, and keeps both. See
  [observations.md](../observations.md).
- **Test.** `CutVerificationTest.SurvivorWithAnUnsavedDepartureHasAGapAndKeepsThatGroup` and
  `fixed/replicas/recovery_accepts_diverged_outbox.js`.
- **Cost.** A survivor that missed an election has a gap even if the new leader only repeated an import.
