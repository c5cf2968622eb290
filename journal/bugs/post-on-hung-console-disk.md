# A POST had no answer while the console's disk hung

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** With a stalled sync of `console.sqlite`, a `mint` had no response after 25 s.
- **Cause.** The request's deadline was checked by the handler, which was inside the sync.
- **Fix.** The HTTP server answers a POST with status 500 after 20 s. That status already meant "not known; repeat it
  with its key".
- **Rejected.** Status 503, which promises that nothing was done. The sync may still finish.
- **Tests.** `fixed/console/stalled_console_disk_leaves_request_unanswered.js`.
- **Cost.** One timer per POST.
