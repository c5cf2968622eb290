# The limit of overlapping zones ignored their heights

**Found by** an independent model tester of limits. `validate` refused 44 floors with three zones each.

**Cause.** The sweep had two dimensions.

**Fix.** It has three.

**Tests.** `fixed/world_edits/zone_limit_ignores_height`.
