# A second migration to one version revived a retired field

**Found by** an independent model tester of scripts. An edit changed a field from text to integer, its migration left it `nil`, and another feature had
an empty migration. The migration failed for the text `""`.

**Cause.** The former version's defaults were inserted before each handler, also between two of one version.

**Fix.** Between those, a field gets no default if its name has a successor in the new version.

**Tests.** `fixed/script_fields/second_migration_revives_cleared_field`.
