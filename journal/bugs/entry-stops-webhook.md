# One entry stopped a webhook

- **Found by** independent model testers of the console and of the connectors.
- **Symptom.** A chat line with a link on Discord's block list, or 40 moves of a full bag, made a request that the
  receiver refused for ever. No later entry arrived.
- **Cause.** The sender repeated every status alike, and the limit of 16 KiB ignored `contents`.
- **Fix.** The limit counts `contents`. A refusal of the body itself (413, or 400 from Discord) reduces the request in
  steps: escaped links, single entries, an entry without its text. If the last step is refused too, the fault is the
  receiver's, and the steps start again after the backoff, so a receiver that refuses everything loses nothing.
- **Rejected.** Skipping the entry breaks delivery at least once. Escaping links in every message makes ordinary chat
  hard to read, and misses other filters. Reducing after status 400 or 500 of a JSON receiver would strip orders during
  its own outage.
- **Test.** `fixed/webhooks/`: `blocked_link_stops_discord_webhook.js`, `bag_transfers_stop_webhook.js`,
  `discord_refusal_stops_webhook.js` and `oversized_entry_stops_webhook.js`. All use mocks.
- **Cost.** A blocked link delays a Discord channel by 2 s. A line that stays refused makes its message go line by line,
  at 2 s each.
