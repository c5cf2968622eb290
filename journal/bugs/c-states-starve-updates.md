# Changing states stopped all updates of a C client

- **Found by** an independent model tester of the clients.
- **Symptom.** No event or result arrived again, and the memory grew by up to 400 MB per second.
- **Cause.** Every new state joined the queue of the JSON conversion, and an update waited until that was empty.
- **Fix.** An update has one state of each object. A newer one replaces it, or goes to the next update if it is
  converted already, so each update ends.
- **Test.** `c_changing_states_starve_updates.js`.
- **Cost.** A program no longer gets each of several states that arrive within one poll.
