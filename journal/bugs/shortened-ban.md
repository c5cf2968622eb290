# A short ban replaced a permanent one

**Found by** a model tester who adapted public bug reports: an account that was banned permanently, and
then for 3 s, logged in 4 s later.

**Cause.** `ban` and `unban` shared one assignment of the expiry time.

**Fix.** A ban replaces the time and the reason only if it ends no earlier. It still succeeds, since the
account is banned for at least the requested time.

**Test.** `StaffTest.OnlyUnbanShortensABan`. **Cost:** shortening a ban takes `unban`, then `ban`.
