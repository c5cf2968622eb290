# Saving what decides the next step

**Problem.** A new owner knew only the pose. It took the last displacement for the commanded velocity,
and restarted the timeouts. A pose report of x=312 ended at x=348, and the car of a crashed client
rolled 190 m instead of 100. The gateway's repetitions hid this while the client was alive.

| Option | Consequence |
|---|---|
| Carry the command in the handoff record | A takeover has no old owner to write it. |
| Save it in the server section, by a transaction | A transaction and a feed upsert per move. Saving only exceptional commands leaves the timeout inexact. |
| New columns in the movement rows | The feed forwards rows as they are, so every gateway would pay for them. |
| Two opaque words per root, in a column of the batch (kept) | 16 more bytes per live object. Fenced like a row, and never fed to gateways. |

The words are relative to the pose, and are written only when they change. A player who sends a move for
each step, and is not blocked, changes nothing. Zero means what the old code assumed, so old logs need no
migration. In one run of `scenarios/smoke.toml`, 14,648 moves and 727,823 movement rows came with 3,861
motion states of 7.4 bytes each: 1.4% of the binary dump.

## The other instances
| State | Fix |
|---|---|
| Momentum ended at a world time, so a stall shortened it | It counts steps. |
| The logout timer restarted at each handoff, so a crashed passenger could stay online | It counts the seconds that begin during the character's steps. Counting steps would write for every idle player in every step. |
| A new owner stepped before it had the neighbours' doors | The group waits for them, and then catches up. |
| An NPC's leg was planned again, with other rounding | The NPC keeps a velocity that is on course, so the leg is only a cache. |

The general test runs one seeded workload twice, with a handoff or a takeover in every third slot of
one run, and compares all saved state after each step. Before the last fix it failed within three slots,
by one quantum of an NPC's velocity.

## Wrong guesses
- An obstructed NPC seemed to wait 20 steps, so I saved that counter too. The audit then reported NPCs
  that stood for up to 14.8 s, against 0.9 s before. The old wait had never worked: the transaction that
  saved the route also reset it. The wait is gone, and NPCs have no motion state.
- My first version of the test let objects cross into the second partition, and failed because an action
  across owners applies later. Inputs in flight may be late after an owner change; only their effect is fixed.
- With line of sight, the simulator found a refusal "without a cause". The node had handed off the target,
  which the refusal had only read, before it sent the refusal. Any refusal could be reordered so. A handoff
  now flushes the transactions that have read its roots.
