# Relayed units made a return time out

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** A return from a holder with 9,000 relayed transfers took 19 s of CPU time.
- **Cause:** Each of the 18,000 transfers scanned its source's latest 1,000 entries for debts.
- **Fix:** `CourierDebts` reads each entry once. A holder that has lost nothing to the receiver needs no trace of repayments.
- **Test:** `tests/system/reproductions/fixed/returns/relayed_units_make_return_time_out.js`.
- **Cost and limits:** In single runs on busy CPUs, the return took 0.8 s; 1.8 s with 8 such holders; and 2.7 s with one that is a victim too.
