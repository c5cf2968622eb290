# A hidden tab did not leave a stalled gateway

**Found by** an independent model tester of the client libraries. In a tab that had been hidden for 5 minutes, a
paused gateway ended the session, although the standby was healthy.

**Cause.** The TypeScript client started each timeout from the previous one's callback. In a hidden tab, Chromium runs
such a chain once per minute. The gateway's messages concealed that until they stopped, and the session expires after 30 s.

**Fix.** In a hidden tab the callback runs in a message task, so the next timer starts no chain. A worker's timers
would be exact, but a page's content security policy may forbid workers.

**Test.** `tests/system/reproductions/fixed/play_page/hidden_tab_misses_switch.js` applies Chromium's rule to Node's timers, because
Playwright disables the throttling. **Cost:** none. Such timers still run only once per second, so the switch takes
up to 2 s longer than in a visible tab.
