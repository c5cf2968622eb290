# The return preview made wrong statements

- **Found by** a model tester in a browser.
- **Symptom.** It listed a deducted return as not deducted, named a user's first character for its second, called cash
  that was paid on "used up", and headed a return of 1 with "5 x". The search showed a deleted character as live.
- **Cause.** The receipts included the transfer's own returns. A holder's name omitted the character's number. One
  sentence served every preview without a source, and the stack's size had no heading.
- **Fix.** The receipts omit those returns, and the name has the number. The sentence depends on the goods, the stack is
  headed "Available", and the search has a badge.
- **Tests.** `console_pages_mislead_staff.js`.
- **Cost.** None.
