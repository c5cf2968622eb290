# After a takeover, a dilated partition's game timers fired early

- **Found by** an independent model tester of goods and scripts.
- **Symptom.** 3,000 timers of 20 s fired after about 3 s of game time, when their overloaded node was restarted.
- **Cause.** Skipped slots postpone game timers in memory, and a step saves that for only 128 KiB of objects. The rest was lost with the node.
- **Fix.** Each step's header says how much a saved timer may lack, and the takeover's grant passes that on. The next owner postpones each
  timer by that, but by no more than the time since the timer was saved.
- **Failed attempt.** Keeping the value with the session. The takeover of a sole node has no successor, so its objects are granted later.
- **Rejected.** A higher limit per step only moves the threshold. An exact count needs a base for each timer, so every handoff would rewrite
  its timers, and the log would keep the counts of closed partitions for good.
- **Tests.** `fixed/handlers/takeover_fires_dilated_timers_early`.
- **Cost.** Such a timer may instead be late, by the game time since its last save. A saved game timer is 4 to 7 bytes larger. The header
  is not in checkpoints, so a restart of every replica from a checkpoint that follows the node's last step still loses it.
