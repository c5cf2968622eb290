# Padding delayed a second gateway switch

- **Found by** an independent model tester of the latest fixes, as a regression of [the narrow link's fix](narrow-link-delays.md).
- **Symptom.** At 2,000 B/s, with a crashed gateway and a hung standby, an action waited 5.3 s.
- **Cause.** Before a welcome, each probe requested 8,000 bytes of padding, even for an empty view.
- **Fix.** Both client libraries request the peak message size at the previous welcome, up to 8,000 bytes. The action waits 0.9 s.
- **Tests.** `fixed/sessions/padding_delays_second_gateway_switch.js` and `slow_gateway_test.js`, both of the TypeScript client.
- **Cost.** A client on a slow link whose view has grown since that welcome can switch back once, which updates its estimate.
  After a large first frame, the probe still takes as long as one fragment.
