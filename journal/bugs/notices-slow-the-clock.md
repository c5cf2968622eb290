# With `--notice-batches`, the clock slowed on a log that could afford the steps

- **Suspected by** the model that built [action notices](../action-notices.md).
- **Symptom.** In the simulator, at 5.5 ms per message of the log, the clock rate fell to 0.62 with notices and stayed at 1 without them. At 5.0 and
  6.0 ms the two did not differ in that respect, so the range is narrow.
- **Cause.** A partition stopped its notices only once its clock had slowed, and resumed them with the full rate.
- **Fix.** It also stops them while its oldest unsaved step is 250 ms old, as it does for overdue actions.
- **Test.** `ClockRateTest.NoticesSlowTheClockAtNoLoadThatTheLogCanAffordWithoutThem`, which failed before.
- **Cost.** None while the log is timely.
