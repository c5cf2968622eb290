# A flood of messages dropped the recipient's events

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** 400 texts made the victim's history lose a third player's text.
- **Cause.** A message handler's events were charged to its actor, the recipient.
- **Fix.** The indexer passes the causing player on from each transaction to the messages that it sends.
- **Rejected.** Charging the message's sender: the example city's texts pass through a phone line.
- **Tests.** `tests/system/reproductions/fixed/history/flood_drops_victim_events.js`.
- **Cost.** Messages that are pending at a restart of the console are charged as before.
- **Corrected after an independent model tester's attempt.** Charging the sender let it erase its text from the
  recipient's history by flooding itself. Each pair of players is now a source of the recipient
  (`sender_erases_text_from_recipient_history.js`).
