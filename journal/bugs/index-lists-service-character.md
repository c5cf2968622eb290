# Queries listed service characters, and on_create ran for them

**Found by** independent model testers, of the console and of scripts. A leaderboard showed the console's account. In `nimbara
test`, reading a property added a citizen.

**Cause.** Neither indexes nor `on_create` excluded a service character.

**Fix.** Queries skip one, and it runs no `on_create`. While it has no saved field it also skips migration handlers, which may rely
on that. Its index keys stay, so stored indexes need no change.

**Tests.** `fixed/console/index_lists_service_character` and `fixed/script_tests/test_account_changes_answers`.
