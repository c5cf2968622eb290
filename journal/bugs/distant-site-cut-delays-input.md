# At a round trip of 200 ms, the loss of a site delayed input by about 5 s

- **Found by** an independent model tester, who measured 4.7 to 5.3 s. A directed test had up to 4.85 s.
- **Cause.** The takeover was saved after 2.3 s; the rest was the client's switch away from the cut-off gateway. The standby's log
  counts as stable 1.5 s after the new leader's first answer. The client then waited another 750 ms, because that wait grows
  with the standby's `max_delay_ms`, which still held the failover itself.
- **Wrong guess.** The election and the node's timeout, which the logs ruled out.
- **Fix.** Both libraries omit that term once the active gateway has lacked the log for 0.9 s. Overload causes no such silence.
- **Measured** on a busy machine, with the standby at the site that loses the election: 4.0 to 4.5 s in four runs before, and 3.8 to 3.9 s
  in six runs after.
- **Rejected, by reasoning.** A shorter time until a log is stable: it keeps clients from switching while a new leader sends snapshots in turn.
- **Tests.** A case of `tests/system/sdk/failover.json`, which failed before, and `fixed/replicas/distant_site_cut_delays_input.js`.
- **Cost.** None measured.
