# The first apply after an upgrade from 0.2.0 could remove a migration

**Found by** an independent model tester of the operator's tools.

**How it showed.** A migration of 0.2.0 renamed `bank` to `savings` while a player was dormant. The first apply
after the upgrade omitted it and was accepted, and the player's 400 became 0.

**Cause.** A definition of 0.2.0 has no `migration_versions`, so the check had nothing to compare.

**Fix.** `plan_change` loads the saved scripts of such a definition and takes the list from them. If they no longer
load, it requires a migration for each of a type's last 100 versions.

**Tests.** `MigrationsOfADefinitionWithoutTheirListCannotBeRemoved` in `world/change_planner`.

**Cost.** One more load of the scripts in such an apply.
