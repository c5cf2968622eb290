# A lost routing repeated a message

- **Found by** an independent model tester of the district fixes, as a regression of [the lookup of a message's target](message-through-down-shard.md).
- **Symptom.** After a forced recovery, the recipient got the money again, and took the item from its later holder.
- **Cause.** The recovery kept the send and lost `RecoverMessages`, so the second routing had a new outbox sequence.
- **Partial fix.** The import removes the items that the shard has at a higher tick, with at least as many units or in the same received container.
- **Open.** The money arrives twice, as does an item that has left the shard, and a stack that has shrunk outside such a container is replaced. Detecting that needs saved
  ids of consumed messages. The lookup stays: without it, any stopped district stalls the payments of others.
- **Tests.** `ForcedRecoveryTest.RepeatedMessageLeavesItsItemWithTheLaterHolder`, `open/lost_routing_repeats_message.js`,
  and for the shrunk stack `fixed/repeated_message_empties_later_holders_bag.js`, from an independent model tester of this fix. Release 0.3.0 passes that script.
  `open/repeated_message_takes_used_stack.js` shows the stack without a container.
- **Rejected**, by reasoning only: ignoring the quantity of every stack. A lost split leaves one id with 100 units in one shard and 1 in another.
  If the smaller copy changes while the larger one is in a new message, the import would destroy 99 units.
- **Attempt, undone.** The import cleared the amount of a message of which it had removed a received item. `open/lost_routing_repeats_message.js` passed
  (one run), but in the simulator a repeated message without items still paid twice. By reasoning, a new message with a duplicated item would lose its money.
- **Cost.** One more copy of each imported message other than a loan.
