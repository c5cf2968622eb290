# A gateway switch rewound a world field

- **Found by** an independent model tester of the clients.
- **Symptom.** A client had "rain", and got "clear" from its next gateway.
- **Cause.** Frames had no versions of the fields.
- **Fix.** They have, and the client libraries keep the newer value. A forced recovery raises an epoch, which lets an
  older version replace a lost one.
- **Test.** `ClientWorldFieldsTest.GatewayThatIsBehindRewindsNoField` and `fixed/views/switch_rewinds_world_field.js`.
- **Rejected.** A wait for the assigning shard's position would block a switch while that shard is down.
