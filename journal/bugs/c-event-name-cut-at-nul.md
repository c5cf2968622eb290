# The C client cut an event's name at U+0000

- **Found by** an independent model tester of the client libraries.
- **Symptom.** An event had the name of another.
- **Cause.** The C interface has no string lengths.
- **Fix.** It writes U+FFFD instead.
- **Test.** `fixed/clients/c_event_name_is_cut_at_nul.js`.
