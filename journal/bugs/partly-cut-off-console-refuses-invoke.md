# A partly cut-off console refused an invoke

- **Found by:** an independent model tester.
- **Symptom:** A console that was cut off from one healthy shard answered an `invoke` there with status 503.
- **Cause:** It took its own link's failure for an outage of the shard.
- **Fix:** It asks the gateways, with a ping for that shard, and sends the action if one has a stable link.
- **Test:** `tests/system/reproductions/fixed/console/partly_cut_off_console_refuses_invoke.js`.
- **Cost and limits:** Each waiting request probes the gateways once a second. The gateway that answers may not be the console's own.
