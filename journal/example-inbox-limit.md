# The example city deleted unread texts

**Found by** an independent model tester of the client libraries. Of 21 confirmed texts, the first was missing.

**Cause.** The inbox dropped its oldest text above 20, and told nobody.

**Fix.** The phone line counts its texts, and the action `text` is refused at 20. A refusal in the message's handler
would come after the sender's result.

**Test.** `tests/reproductions/fixed/example_inbox_drops_unread_texts.js`. **Cost:** a text is now a transaction with
the recipient's line, so it needs that line's district. A full inbox accepts nothing until its owner reads it.
