# Leaving the play page just after an action kept the session

- **Found by** an independent model tester of the pages.
- **Symptom.** The character stayed online, and kept its slot, for 45 s.
- **Cause.** A gateway holds a `logout` until the client has read its results, and the page was gone by then.
- **Fix.** `abortSession` during a logout makes that logout immediate, and the page calls both.
- **Rejected, by reasoning.** Logging out when the connection ends: a client that resumes elsewhere would lose its results.
- **Test.** `fixed/play_page/page_close_after_action_keeps_session.js`
