# A client got the clock rate of the neighbouring partition

**Found by** an independent model tester of the clients. A character 10 m past the border of its dilated partition moved at 11% of its speed, and its client was told 100%.

**Cause.** The gateway chose the partition by position, but a partition keeps a root for 16 m beyond its area.

**Fix.** The mirror records the partition of each root's latest change, which costs one store per moved object. The position decides only beyond the margin.
Feeds report no grants, so a character that is handed off at rest within the margin keeps the former rate until it next changes.

**Tests.** `fixed/views/clock_rate_of_other_partition`, `RoundSchedulerTest.ClockRateIsThatOfTheLastPartitionWithinItsHandoffMargin`.
