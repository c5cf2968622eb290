# The reclaim hook was an hour late during daylight saving time

- **Found by** an independent model tester of inputs and formats, with a mock on loopback.
- **Symptom.** An Azure `Redeploy` in 10 s started no drain before the event's time.
- **Cause.** The `mktime` of jq 1.6 applies the local time zone's daylight saving time.
- **Fix.** The hook runs jq with `TZ=UTC`.
- **Tests.** `fixed/operations/azure_notice_is_late_in_summer_time.js`.
