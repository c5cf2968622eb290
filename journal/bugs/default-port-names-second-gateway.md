# An address without its default port counted as a second gateway

- **Found by** an independent model tester who followed the manual.
- **Symptom.** After a gateway's restart, every client had its standby on its active gateway, so a pause of that one
  stalled input for 3.7 s.
- **Cause.** A gateway advertises its address with the port, and both client libraries compared addresses as text.
- **Fix.** They translate each advised address to the configured one that names the same URL.
- **Tests.** `GatewayChooserTest.DefaultPortAndLetterCaseNameNoOtherGateway`, `gateway_chooser_test.js` and
  `fixed/operations/default_port_standby_is_active_gateway.js`.
