# Contradictions in the manual of 0.3.0

Independent model readers listed 13 places in the core's pages (C) and 22 in the operator's (O) that contradicted
another page or admitted a loss. A model checked each against 0.4.0: O14, O18 and O19 on the real programs, and the
rest by reading. *Fixed* means that the system changed, *page* that the manual did, *limit* that the stated behaviour is
intended, and *open* that the system is still wrong.

| | Subject | Verdict |
|---|---|---|
| C1 | Nobody reconnects | Limit: a failed gateway's socket closes, but the session and its login continue. |
| C2 | Repeated tick on re-entry | Limit: the object is unchanged, and no tick falls. |
| C3 | Waits above 5 s | Limit: a stopped shard is several failures. A lent player's login is [fixed](lent-player-blocked.md); its logout is open. |
| C4 | Objects vanish at a border | [Fixed](crossing-object-at-gateway-switch.md). Limit: a switch omits a silent shard's objects, whose ticks could fall. |
| C5 | A group's member leaves the view | [Fixed](uncoupled-member-left-view.md). Limit while its shard is down. |
| C6 | A floor of 10% or 11% | Page: 11% keeps the rate above 10%. |
| C7 | Steps in a takeover | [Fixed](takeover-adds-npc-step.md) for one failure. Limit: any stall above 4 slots is skipped. |
| C8 | Unverified voters | Page: they count only in quorums that one old disk can't decide. |
| C9 | Events from before a join | [Fixed](channel-event-before-join.md) for channels. Open for areas, by 0.25 or 0.7 s. |
| C10 | Refusals "at once" | Page: up to 200 per second. |
| C11 | Silence timeout | Page: 290 ms is 260 plus 30. |
| C12 | Redial intervals | Page: TypeScript's are longer. |
| C13 | TypeScript's action limit | Page: it resolves with `rate_limited`. |
| O1 | Dropped handler calls | [Fixed](failed-calls-dropped.md). Limit: a lent character's zone changes. |
| O2 | Webhooks and gaps | Limit: the log and the history are bounded, and record what they drop. |
| O3 | Dropped errors and events | Limits. |
| O4 | A lost replica and a restart | Limit: two failures. An [old disk with a lost one](old-disk-and-lost-disk.md) is open. |
| O5 | What a backup omits | Limits. |
| O6 | A restore revives access | [Fixed](restore-reinstates-revoked-member.md). Limit: it reaches neither the old cluster nor a webhook's receiver. |
| O7 | Secrets of revoked machines | Limit: the manual has the steps to replace them. |
| O8 | No authentication; connections | Connections are [fixed](console-connection-lockout.md). The rest is on loopback or opt-in. |
| O9 | Scripts' arguments; job accounts | The example is [fixed](example-job-account.md). Limit: a script checks its arguments. |
| O10 | `exists`; stale reads | `exists` is [open](existing-item-reads-as-absent.md). Limit: copies are as of their last save. |
| O11 | Newly visible fields | [Fixed](newly-visible-field.md); [hiding one](hidden-field-sent-after-apply.md) is open. Limit: 512 m outside the bounds. |
| O12 | `UNKNOWN`; shadowed ids | Ids are [fixed](account-name-shadows-id.md). Limit: `UNKNOWN` claims no outcome. |
| O13 | Reloads; timers' delay | Timers are [fixed](game-timer-fires-early.md). The rest are limits. |
| O14 | Unbounded waits and files | Open: a staff command for a stopped district delayed a kick elsewhere by 20 s. The rest are limits. |
| O15 | Upgrade caveats | Reserved keys are [freed by their next claim](freed-key-refused.md). The rest are limits. |
| O16 | Which events are dropped | Page: the oldest since the upgrade. |
| O17 | A gift to a full sender | Page: it returns past the item count, but not past the size limit. |
| O18 | `init` on a checkout | Page: it accepts world files without `cluster.toml`. |
| O19 | Starting over | Page: `up` moves the history aside. |
| O20 | `PENDING`; order | Page: a pending operation can be refused, and operations are only sent in order. |
| O21 | Sessions in upgrades | Page: a new client protocol ends them. |
| O22 | `find_nearby`'s 128 | Limit: it is the radius in metres, and no count. |

## The manual of 0.5.0

A second list had 15 contradictions in the core's pages and 12 in the operator's, and a tester who followed the manual
added nine passages. A model checked them by reading; the `systemctl` commands were not run.

| Subject | Verdict |
|---|---|
| A shop's lock; who sees `controller` fields; `on_create`; the city's `level` as a path; the extent and the line of sight on a level | Page |
| A shard that waits after a restart; the times of a gateway switch and of a lost session; `can_fly` above the ceiling | Page |
| 9 or 16 replicas; erased data behind an idle reader; `drain` of the last node; whom a takeover stops; `--without-erasures` | Page |
| Moving a city; stopping it under systemd; `uncouple` without a parent; the C clients are in no package | Page |
| The packages' links and import files | [Fixed](packaged-manual-links.md) |
| A restore without a history logged an error | Fixed: it logs where the new history starts (`restore_without_history_logs_error.js`). |
| Overtaking events; the secret's rotation; `NIMBARA_JOIN_TOKEN` under `up`; a bag with over 128 items; the player limit after a restore | Fixed earlier |
| A hung node's repeated timeouts; a full shard's timers; a stopped shard's effects; `--from-replicas` | The promise stays; see the README's known issues. |
| A taken key among over 16 MiB of placements; a crossing of over 4 slots | The promise stays, and the other page states where the system falls short of it. |
| Area events from 0.25 s before an entry | [Fixed within a district](area-event-before-entry.md), and open between two. |
| Snapshots above 8 GiB | Page: the promise said "of any size", and now refers to the limit in `limits.md`. The system is unchanged. |
| Metrics without TLS | Fixed after 0.6.0, with an upgrade step: the address is refused without a flag. That flag is a separate one, because `--allow-plaintext` would also lift the check of players' and staff's tokens (`fixed/operations/metrics_listen_in_plaintext.js`). |
