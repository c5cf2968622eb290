# The example city paid a deleted seller

**Found by** an independent model tester who reviewed the code.

**Cause.** `buyout` sent the price in a message, and moved the item at once. The message either pays a deleted
character or returns to the buyer, who then has the item for nothing.

**Fix.** `buyout` refuses if the seller is deleted, and pays with `transfer_money` in the transaction that moves the
item. A check before the message was rejected, because the deletion can come between the check and the delivery.

An independent model tester of this fix found that such listings then stayed in the list for good. `listings` now returns
their items to the seller, and deletes them (`example_lists_unbuyable_listings.js`).

**Test.** `tests/system/reproductions/fixed/example_city/example_pays_deleted_seller.js`.

**Cost.** A sale fetches the seller, and so waits while the seller's district is down.
