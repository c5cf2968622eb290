# The play page dropped the events of its first frame

**Found by** an independent model tester of the client libraries. The example city's greeting and its notice of unread
texts never appeared.

**Cause.** The page added its listener after the login, whose frame has the events of `on_login`.

**Fix.** It collects events from the client's construction on, and shows them once the chat box exists.

**Test.** `tests/system/reproductions/fixed/play_page/play_page_drops_login_events.js`. **Cost:** none.
