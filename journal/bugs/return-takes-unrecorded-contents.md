# The return of a bag with over 128 contents took later additions

- **Found by** an independent model tester that followed the others' leads.
- **Symptom.** A later holder's watch went to the victim, and the preview hid it in "120 more".
- **Cause.** An entry records at most 128 contents, so all present ones moved.
- **Fix.** A content stays if a later entry has created, moved or enlarged it, or one of its holders. A warning names
  those goods, and a long description sums equal goods.
- **Failed attempts.** Recording every content was rejected: one player could then outpace the history.
- **Test.** `ReturnConfirmationTest.LaterAdditionsToUnrecordedContentsStay`,
  `fixed/returns/k18_return_takes_unconfirmed_contents.js`.
- **Cost.** A victim's stack that the holder has enlarged or moved stays whole, and needs a return by `item`.
