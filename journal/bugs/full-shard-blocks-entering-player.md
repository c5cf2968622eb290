# A player who entered a full shard could neither act nor turn back

**Found by** an independent model tester of the known bugs.

**How it showed.** With 1.785 GiB in shard 0, a player who walked in stopped 16 m past the border, and its chat
had no result after 45 s.

**Cause.** Above 1.75 GiB the leader proposed no import, to keep its checkpoint below 2 GiB. By then the source
had sealed the group, and a seal can't be undone. Loans, bans and key claims waited in the same queue.

**Fix.** The checkpoint [has no such limit any more](full-shard-checkpoint.md), so a shard always imports.
Growth is refused where a refusal has a result: at 3 GiB the shard tells all others to refuse creation.

| Rejected option | Why |
|---|---|
| Import only groups with players | A message would overtake its waiting target, and be forwarded between the two shards in a loop. |
| Make the border a wall | Teleports, logins, links and returned loans seal too, and each would need its own refusal. |

**Tests.** `districts/full_shard`. The two tests of `districts/import_limits` had used the suspension to hold
groups in the outbox; they now block the link, with the same assertions.

**Cost.** A shard can exceed 3 GiB by the objects that already exist elsewhere, and a shard of that size stops
creation in the whole city.
