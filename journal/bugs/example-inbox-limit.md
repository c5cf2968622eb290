# The example city deleted unread texts

**Found by** an independent model tester of the client libraries. Of 21 confirmed texts, the first was missing.

**Cause.** The inbox dropped its oldest text above 20, and told nobody.

**First fix, replaced.** The phone line counted its texts, so that the action `text` itself was refused at 20. An
independent model tester found three faults. The write moved the line to the sender's district, whose outage then
stopped everybody's texts to that number. `inbox` looked the line up by key, so it needed shard 0. And the count
omitted the texts that 0.3.0 had stored, so an inbox could exceed 8 KiB and lose a text.

**Fix.** The recipient's handler refuses a text at 20, and the line's return handler tells the sender. A sender who
is offline by then gets the number of undelivered texts at the next login.

**Tests.** In `tests/system/reproductions/fixed/`: `example_inbox_drops_unread_texts.js`, `example_uncounted_texts_overflow.js`,
`example_phone_needs_third_district.js` and `example_inbox_needs_first_shard.js`. The first two expected a refused
action under the first fix; they now expect a notice for each text that is not in the inbox.

**Cost.** The result `ok` means sent, not delivered. A full inbox accepts nothing until its owner reads it.
