# The example city sold a listing whose item staff had returned

**Found by** a model tester in a browser. A thief listed a stolen guitar, staff returned it, and a third player paid
90 for the empty listing.

**Cause.** `buyout` assumed that only it removes a listing's item. A return takes goods from any holder.

**Fix.** `buyout` refuses an empty listing, and `listings` deletes it.
A refusal undoes the handler's changes, so the buyer's attempt can't delete the listing.

**Test.** `tests/system/reproductions/fixed/example_city/example_sells_returned_item.js`.

**Cost.** A page of listings fetches its up to 20 records and their sellers.
