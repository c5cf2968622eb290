# What a trade's consent covers, and who may fill a queue

**Problem.** An offer named items by id. A seller offered a full bag, emptied it, and was paid. The
buyer could not see the item at all. One sender could also evict all 64 offers of a recipient.

| Option | Consequence |
|---|---|
| Lock the goods until the offer ends | Every rule and script must learn a new refusal, and an offer to an accomplice would protect evidence from the police. |
| Cancel the offer when the goods change | The offer is saved in the recipient, which may have another owner by then. |
| Let the buyer inspect the seller, and send a hash of what it saw | The gateway shows only directly held items, and every client library needs the same hash function. |
| Save a description and a digest with the offer (kept) | All three libraries already decode the controller state. The offer's sequence names both, so the action is unchanged. |

The description has only public state: a letter's text is what the buyer pays for. The digest covers
all fields, so it is in the server section; in the controller section a client could test guesses of a
hidden field against it. The requested item is bound too, since its holder could empty it just as
well. One case appeared only while writing the digest: if a seller adds a unit to the bag's stack,
the acceptance splits off an empty bag. So both cover what would move, not the stack.

Scripts can't enumerate fields, so the example city could not do the same in Lua; hence
`nimbara.digest_item`.

**Shops** have no offer, so the action carries the price and the public fields. Comparing the whole
serialized public state was rejected: it changes when a field moves between sections. The first
TypeScript version encoded the decoded values again, which turns 2.0 into an integer and needed a
lenient comparison on the server. It now returns the received values. `expected` is optional, because
programs for 0.2.0 don't send it.

## Limits
The controller section has 16 KiB, of which custom fields may use 8. Offers get 7 KiB, and one sender
3 KiB, which shows about 60 named items. A full recipient refuses; evicting the largest sender would
again let one player remove another's offer. Eight accomplices can still fill a recipient for 30 s.

## Actions above the rate
The gateway's queue was bounded by the window of 64 all along; the unbounded one was in the client.

| Option | Consequence |
|---|---|
| A token bucket in each client library | Free for the servers, but a client that follows only the protocol still gets late results, and the two buckets drift. |
| The gateway answers by itself | Sequences are gapless and saved. After a switch the other gateway could apply the refused action. |
| The owner saves a refusal without the arguments (kept) | Exactly once, in every client. |

Saved refusals are work that overload creates, so they have a second bucket of 200 per second, and the
libraries stop at 1,024 pending actions. In the gateway's simulated test, 200 actions at once took
7.2 s, and now have results within 0.4 s. The cost: after an outage, a backlog of more than 128
actions is partly refused, although the client kept the rate.
