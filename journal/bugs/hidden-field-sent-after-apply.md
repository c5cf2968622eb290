# A field stays visible for a moment after `apply` has hidden it

- **Found by** an independent model tester of clients and gateways.
- **Symptom.** With 60,000 objects, a new login got a server-only value until 0.6 s after `apply` had returned. A
  pending trade offer keeps its copy too.
- **Cause.** Only an object's node moves a value to another section, 4,096 objects per step. Gateways forward sections
  unparsed.
- **Still open.** Two designs were examined and not built. A filter in the gateway encodes one record for all viewers,
  so a field that becomes `controller` would show its default to its own player, and one that becomes public again
  before the node has moved it would stay hidden. An `apply` that waits for the nodes would only report the same
  interval later, and hang while a district has no node.
- **Tests.** `open/hidden_field_sent_after_apply.js`.
- **Sequel.** [The completion point of `apply`](../edit-completion.md) resolved it.
