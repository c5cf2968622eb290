# A shard saves the position of what it has read

## Problem

The fence after a forced recovery compared counts of transfers, and one index for key claims. Testers showed five
dependencies that it missed: a survivor with unsaved transfers, a query, a world field, a login's ticket and a logout.
Each had been added to the system without anybody asking what it means for the cut.

## Options

| Option | Verdict |
|---|---|
| Hold each answer until an `ObserveShard` record is applied, as key claims do | Rejected without a trial. It adds a commit to every query, and can't cover feeds and tickets, which pass no leader. |
| Save the position of every message | Pings would make every lossy recovery a gap. |
| Each message has its sender's term and index, and the next record carries those that matter | Chosen. It adds no commit and no record. |

One function classifies every type of `ShardMessage`, and the compiler asks for each new type.

## Details that were not obvious

- **The leader's record is not enough.** A leader may pass a page to a node and fail, and the node then saves its
  transaction under the next one. So nodes repeat the observations in their own records.
- **Dependencies must not grow after the `FenceShard`.** A node's record can arrive at any time, so the log rejects one with
  an observation from before the recovery. Nodes learn of the fence, so that a stale ticket can't close session after session.
- **A repetition is no growth.** The first rule rejected every observation from before the fence. Nodes mostly repeat what
  their leader has saved, so 5 of 120 seeds of `RandomRecoveryTest` closed a session without need.
- **Transfers save only the term.** Within one term a survivor is a prefix, so the sequences are exact. The sender's index
  would be later than the seal.
- **A leader's first record depends on nothing.** A node observes a neighbour's term as soon as it reads its feed. If that
  term's first record were an import that follows the node's record, a reader of both logs would wait forever.
- **The leader matched an administrator's proposal to its record by bytes.** A record that got an observation had no reply,
  which stalled a backup's barrier under load (`BackupTest`). The comparison now omits observations, like the times.
- **A restore starts the terms again,** so it clears the saved ones.
- **The history waits for observed records too.** At first it did not, so that a stopped shard would stall it less often.
  But a restore replays in the history's order, which then contradicted the cut's (`RestoresAnyTimeOfAContinuousBackup`).

## Results

`RandomRecoveryTest` passed seeds 1 to 200. Of those, 42 resumed after a loss, and 149 stayed fenced and needed 1,616
repairs.

## Cost

An observation is the sender's last record, and not the one that the answer came from. So a lossy recovery has a gap if
another shard ran any query during the lost time, or a player moved on the border. `RandomRecoveryTest` had a case that
cut the links between the leaders to get a local loss; it now has to cut the nodes' feeds too.

The time and the bytes were not measured. A record grows by about 15 bytes for each shard whose position has risen.
