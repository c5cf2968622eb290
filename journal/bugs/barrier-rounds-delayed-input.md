# Rounds of barriers delayed input by over 5 s

**Found by** an independent model tester of the [barriers](../event-audiences-by-log-position.md), in two scripts.

**How it showed.** Thirty joins at once took 7 s with a district 200 ms away. While one district's disks hung, each join elsewhere took 3 to
5.8 s.

**Cause.** Each action asked for its barriers only after the previous one was done. And every round waited for its timeout again, if a
leader answered pings but saved nothing.

**Fix.** An action uses any round that began after its arrival. No round waits for a shard that has missed a deadline, until it answers again.

**Tests.** `consecutive_joins_delay_input.js` and `hung_district_delays_joins_elsewhere.js` in `fixed/events/`.
