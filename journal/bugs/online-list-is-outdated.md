# list_online_players showed values from before a loan or a migration

**Found by** an independent model tester of scripts. After an action had changed a distant player, its actor's next list had the
old balance. While a district's node was down, the edited script read 5 dollars as 5 cents.

**Cause.** Only indexes merged loans, and only they compared type versions.

**Fix.** Each shard also reports its borrowed copies of characters, which replace a lent entry's data. A page with a
character of another version, or one that awaits its `on_create`, is unready.

**Tests.** `fixed/handlers/online_list_omits_borrowed_change` and `online_list_shows_unmigrated_fields`.

**Cost.** An online character whose migration fails blocks the pages that have it, as it does an index.
