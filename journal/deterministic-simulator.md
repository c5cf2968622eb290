# The whole-system simulator

**Problem.** Real-process tests reach a few hundred interleavings per hour. The promises concern the
rare ones.

## Decisions

**One boundary for every role.** Each role is a `Process` on an `Environment`, and storage is behind
`FileSystem`. This was fixed before any role was written, and the first whole-system run worked
without a change to a role.

**The log comes from an observer, not from the disks.** Reading each replica's archive would also
test the dump, but wiped and rolled-back disks take their archives with them, and a lost commit would
show only if it were still lost at the end. The observer keeps the first entry ever applied at each
index, and compares every later application with it. The files are still tested, since a restarted
replica must reach the same state hashes.

**Random players, not the benchmark's bots.** The bots choose actions that are valid in their view,
to measure rejections. For safety the opposite is more useful: everyone grabs the same 30 items.

**Streams, not packets.** Production links are TCP, so reordering within a connection would test a
system that doesn't exist.

## Runs

A seed costs about 0.18 CPU seconds.

| Seeds | Failures | Cause |
|---|---|---|
| 1 to 2,000 | 12 | The checker. A dismounted player may keep the vehicle's speed for 2 s. A batch computed before an outage was saved seconds later, and the checker compared the expiry with the record's time instead of the batch's slot. |
| 10,001 to 48,400 | 2 | The checker started dormant objects at epoch 0. |
| The same | 2 | The product. An item in a message kept its tick from before the send, so the receiving batch could have a lower tick than the sending one. It showed only when an item was received and sent on in one batch that a checkpoint followed. Items in transit now get the sending batch's tick, and the checker checks the order at receipt. |
| 100,001 to 208,000, with overload and world edits added | 15 | The product. A client that swapped its connections while the active one was still dialling waited for the answer to a `deactivate` that was never sent, and discarded every later frame on that connection. Its actions applied, but it never saw a result. The swap had passed 500 seeds. My first guess, a join that never completes on the gateway, was wrong. |
| The same | 2 | The product. After an outage of all replicas the world clock resumes from the last saved time, behind the nodes' clocks. A dismount during the outage then kept its speed for up to 4.4 s instead of 2. Only the tightened momentum check could see it. |
| The same range after both fixes (425efbe) | 0 | 104,100 of the seeds ran; a time limit cut off the rest. The 17 that had failed each passed by themselves. |

## What it is weak at

With each bug planted, runs of 200 seeds that reported a violation attributable to it:

| Bug | Runs |
|---|---|
| `no_input_deduplication` | about 190 |
| `no_fencing` | about 15 |
| `commit_before_replication` | under 10 |
| `acknowledge_before_sync`, `vote_while_unverified`, `commit_old_term_by_counting` | None seen |

The counts are approximate because the checker's false speed violation, then unfixed, added 2 to 4
runs to each. The guess had been that whole-system runs would find consensus bugs too. They have only
a handful of elections each, and a follower's sync rarely races with a power loss on a majority. The
consensus simulator is the one to rely on for those.

`no_fencing` is caught less often than expected because a resumed node usually reads `SessionClosed`
before it steps. Only a batch that was already in flight tests the log.

## The sweeps of release 0.5.0

Each seed ran on 1, 2 and 4 shards. The aim of 50,000 passing seeds was **missed**: the sweeps shared one machine with the other tests, and each found faults.

| Commit | First seed | Completed seeds | Failures |
|---|---|---|---|
| 1a512c67 | 5,000,000 | 9,000 | 4, all fixed; two were faults of the checker |
| Six later commits | From 5,100,000 | 14,100 | 3, all fixed |
| c9b29228 | 6,000,000 | 16,800 | 2, both fixed: [a stale refusal](bugs/deposed-leader-refuses-target.md) and [an early trail](bugs/trail-precedes-slow-commit.md) |
| 4eeb242b | 7,000,000 | 19,200 | 4, all open: three wrong frames and one lost area event, in `bugs/open-*.md`. None concerns saved state. |
