# The victim's own bag counted as a repayment

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** A lent bag reached the thief through a courier, or came back inside another bag. The return was refused as repaid.
- **Cause:** Only direct loans to the receiver were deducted, by the outermost bag.
- **Fix:** Each arriving bag, at any depth, deducts what it held when it last left the victim.
- **Test:** `tests/system/reproductions/fixed/own_bag_counts_as_repayment.js`.
- **Cost and limits:** The cash of a wallet that left inside a bag never repays, since the history lacks its balance at that time.
