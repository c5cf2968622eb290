# Gateways without `--advertise` passed clients back and forth

- **Found by** the model that [paced the moves between gateways](../gateway-control-loops.md).
- **Symptom.** In the simulator, 320 players on ten overloaded gateways switched 801 times in 30 s.
- **Cause.** The leader planned and sent the limits of moves only for the gateways of its directory.
- **Fix.** A gateway without an address also reports its delay and sessions to shard 0, and gets the limits without the directory. The same
  run then had 94 switches.
- **Failed attempt.** The first version also paced two gateways. 8 of 40 seeds of `InputWaitTest.IsAtMostFiveSecondsForOverloadedGateways`
  then waited over 5 s, instead of [3](input-waits-far-above-capacity.md); the mechanism was not traced. Such gateways now get limits from the time when the city has three.
- **Test.** `GatewayControlTest.GatewaysWithoutAnAdvertisedAddressDoNotOscillate`, which failed before.
- **Cost.** Up to two small messages per second to each such gateway. One that has no link to shard 0 gets no limits.
