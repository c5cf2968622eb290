# A node with earlier scripts consumed the messages of later ones

- **Found by** an independent model tester of districts.
- **Symptom.** One edit added a `deposit` action and its `on_message`. The bank's node lagged, took ten
  deposits without running the handler, and credited nothing.
- **Cause.** Nodes load scripts in the background, a message without a handler is accepted, and a
  message did not say which scripts had sent it.
- **Fix.** A message carries its sender's definition version, and waits in its node until that version
  runs there. Other messages pass it, and its target stays live.
- **The same mistake elsewhere.** Tests showed that earlier scripts also consumed the timers and key
  claims of later ones, and forgot a new zone, whose handler then ran twice. A root now records the
  version that gave it such work, and a trigger its own. One version per root would have delayed
  `on_login` on a lagging node past the player's first actions.
- **Tests.** `ScriptOverlapTest`; each of its four cases failed before.
- **Cost.** About two bytes per message and root. That work waits for as long as its district lags.
