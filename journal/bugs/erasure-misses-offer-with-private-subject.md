# An offer kept a personal field whose subject was not public

- **Found by** the model that fixed the erasure of offers.
- **Symptom.** The recipient's next login received the erased user's name.
- **Cause.** The offer's copy lacks the subject.
- **Fix.** The console looks the item up, and names it in the command. Clearing every such copy was rejected, because it touches
  other users' offers.
- **A first attempt** left a restored city's offers to its console, and the test saw one in 3 of 22 runs. The restore now clears them itself.
- **Test.** `fixed/erasure/erasure_leaves_marker.js`
