# A limit of the trace hid a repayment

- **Found by:** a model that read the code.
- **Symptom:** After 10,000 later arrivals at the victim, a return paid again what had been repaid in a bag.
- **Cause:** The search for bags and relayed units ended silently at its limits.
- **Fix:** The trace reports `is_incomplete`, and the return is refused without `ignore_repayments`, unless no item has left the receiver since.
- **Test:** `tests/system/reproductions/fixed/returns/trace_limit_hides_repayment.js`. `UnitTracerTest.ReportsARepaymentSearchThatExceedsItsTransferLimit`.
- **Cost and limits:** Staff must check such a history themselves. A few thousand arrivals from one stack can already exceed the step limit of `OriginTracer`. Routes of over 8 transfers are still ignored.
