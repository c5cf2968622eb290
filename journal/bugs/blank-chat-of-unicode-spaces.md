# Chat accepted a text of only Unicode spaces

- **Found by** an independent model tester.
- **Symptom.** A message of only U+3000 was sent, although the manual says that blank text is `MALFORMED`.
- **Cause.** Only U+0020 counted as blank.
- **Fix.** Chat refuses a text of only Unicode separators. Names keep the old check, so that a member can leave an existing channel.
- **Test.** `ChatTest.RefusesTextOfOnlyUnicodeSpaces`.
- **Cost.** None.
