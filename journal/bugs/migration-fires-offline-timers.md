# A migration fired the timers of offline characters

**Found by** an independent model tester who followed other testers' leads. A new version of an indexed character type paid offline characters' wages.

**Cause.** The log wakes such a character for its migration, and due timers fired after any wake.

**Fix.** An offline character that is adopted with a pending migration or `on_create` fires no timer until a login, a message or
another object's handler uses it.

**Tests.** `fixed/handlers/migration_fires_offline_timers`.
