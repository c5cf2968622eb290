# send_message put items into a pedestrian or a door

**Found by** an independent model tester who followed other testers' leads.

**Cause.** Only `transfer_item` tested the kind of the destination.

**Fix.** Both use `holds_items`, and the message returns to its sender.

**Tests.** `fixed/handlers/message_puts_item_into_npc`.
