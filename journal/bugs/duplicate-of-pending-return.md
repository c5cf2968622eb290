# A duplicate of a pending return got status 400

- **Found by:** an independent model tester.
- **Symptom:** The documented status is 503.
- **Cause:** Goods in the pending return's message have no source, and that check came first.
- **Fix:** The pending returns of the transfer are checked first.
- **Test:** None forces this timing.
- **Cost and limits:** None.
