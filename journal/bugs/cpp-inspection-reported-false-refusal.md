# A C++ observer's new inspection was reported as refused

- **Found by** an independent model tester of the client libraries.
- **Symptom.** `handle_inspection` had the new holder without `is_accessible`.
- **Cause.** The frame's change belonged to the request that an earlier callback had replaced.
- **Fix.** The callback runs only for the frame's own request.
- **Test.** `fixed/clients/cpp_inspection_reports_false_refusal.js`.
