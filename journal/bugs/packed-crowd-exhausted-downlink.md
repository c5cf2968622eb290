# A packed crowd exhausted the downlink

**Found by** an independent model tester, whose packed venue got 97.1% of its required updates. That load was not kept. With 2,700 objects within 3 m, a new one got 99.2%
on a gateway with spare CPU time. Within 6 m it had no miss.

**Cause.** The near set has a margin of 1.5 m beyond its 64th object, which there had about 1,000 more. Their rows exceeded the limit of the downlink, which postponed the tile
updates by up to 1 s.

**Fix.** The margin ends at four times the required count, but keeps 0.3 m. The same load then had no miss, and its highest downlink fell from 299 to 97 kB/s (one run each).
Thousands of changing objects within 0.3 m of the 64th would still exceed the limit.

**Tests.** `UpdateRateTest.PackedCrowdLeavesTheDownlinkToTheOtherTiers`, and `scenarios/views/packed_venue.toml`.
