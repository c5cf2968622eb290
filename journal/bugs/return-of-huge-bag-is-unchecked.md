# The command of a very large bag checked no contents

- **Found by** the developer, while reading the code of the confirmation.
- **Symptom.** With over about 5,000 contents, goods that were added while the command was pending moved too.
- **Cause.** A list above 15,000 bytes was dropped from the command.
- **Fix.** The command then has the digest of that list, and the node compares it inside the transaction.
- **Test.** `ReturnConfirmationTest.CommandChecksContentsThatExceedItsList`.
- **Cost.** Any change of such a bag refuses the return, whereas a listed one leaves additions behind.
