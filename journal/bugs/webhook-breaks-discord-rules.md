# A Discord webhook broke three of Discord's rules

- **Found by** an independent model tester of inputs and connectors.
- **Symptom.** A rate limit of 1.5 s stalled the webhook for 25 minutes. The console retried a deleted webhook for ever,
  and sent `User-Agent: nimbara`.
- **Cause.** A URL without a version gets API version 6, whose `Retry-After` is in milliseconds. The other two rules
  were not implemented.
- **Fix.** Such a URL gets `/v10`. Status 401 or 404 stops the webhook until a restart. The agent is `DiscordBot
  (nimbara, VERSION)`; the project has no URL for the first field.
- **Test.** `fixed/webhooks/discord_rate_limit_stalls_webhook.js` and `deleted_discord_webhook_is_retried.js`, against a
  mock.
