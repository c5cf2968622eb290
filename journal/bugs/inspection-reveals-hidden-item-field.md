# A gateway sent items' fields that an edit had hidden

**Found by** an independent model tester of the clients. With the node down, an edit hid a field. A later inspection
omitted the chest's value, but had that of its item.

**Cause.** Until its node has moved such a field, the gateway must remove it. `FieldFilter` did that only for the public
state of roots. Items, and the controller state of a character and its inventory, bypassed it.

**Fix.** The filter covers both sections of every object, including the items in trade offers, and the private view sends
only filtered data. A new definition marks the holders as changed.

**Failed attempt.** Removing the fields that the definition declares for the server removed nothing: the filter has the
clients' definition, which omits them.

**Tests.** `inspection_reveals_hidden_item_field.js` and `private_state_reveals_server_field.js` in
`tests/system/reproductions/fixed/script_fields/`.

**Cost.** The gateway parses an object's controller state at each change. This was not measured.
