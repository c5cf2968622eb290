# Open defects of replicas, cut links and full shards

**Found by** the models that fixed the related bugs. Each has a test that is expected to fail. The fixes below
were considered, but not implemented.

| Defect | Test | What a fix needs |
|---|---|---|
| Leaders settle on a [cut link](several-cut-shard-links.md) | `KnownDefectLeadersSettleOnACutLink`: a random set of cuts, reduced to six. No test shows leaders that keep changing. | Each shard ranks only its own members against the others' present leaders. A joint choice needs every member's reachability in one shard, and so a new peer message. Random transfers would escape too, but would never end where no choice of leaders works. |
| An [isolated node](node-cut-off-from-neighbour.md) keeps its border | `KnownDefectKeepsItsAreasIfNoNodeHasCapacity` | Moving all its areas would overload the district. The planner would have to exchange border areas for inner ones, but has no constraint per area and node. |
| Registration grows a [full shard](full-shard-checkpoint.md) | `KnownDefectRegistrationGrowsAShardAboveTwiceTheLimit` | `AccountReply` can only say that a name is invalid. A temporary refusal needs a new field. |
| Small changes grow it | `KnownDefectSmallChangesGrowAShardAboveTwiceTheLimit` | Logins and bans need that allowance, and `GrowthGuard` does not know a change's purpose. The limits of the state sections bound the growth per root. |
| A login with a large inventory times out there | `KnownDefectLoginWithALargeInventoryHasNoAnswer` | The leader needs a peer message with which to refuse a login. |
