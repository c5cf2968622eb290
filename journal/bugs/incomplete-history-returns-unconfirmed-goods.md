# A confirmation took goods that a stalled or gapped history did not show

- **Found by** an independent model tester of the console.
- **Symptom.** Staff previewed a bag by `item`, the holder added a ring, and the confirmed return took the ring too.
- **Cause.** The confirmation carried only a sequence, and the history decided whether the goods had changed. The
  command's list came from the present state.
- **Fix.** The preview has a `digest` of the goods and their root, which the console and the CLI send back. Without it,
  a stalled history or a later gap outdates the preview. While the history is incomplete, every stash needs a
  confirmation.
- **Failed attempts.** Requiring a current history was rejected: a stopped district would end the returns of the others.
- **Test.** `ReturnConfirmationTest.OnlyTheDigestConfirmsWhileTheHistoryIsStalled`,
  `ReturnConfirmationTest.StashNeedsAConfirmationWhileTheHistoryIsStalled`,
  `fixed/returns/stalled_history_returns_unconfirmed_goods.js`, `fixed/returns/gap_returns_unconfirmed_goods.js`.
- **Cost.** One optional parameter. After a gap, a return from a stash without a transfer always needs a confirmation.
