# `buy` ignored the price of a copied item

- **Found by** an independent model tester of the clients.
- **Symptom.** With `structuredClone(item)`, a player paid 450 for a shown price of 3.
- **Cause.** The TypeScript client found the terms by the identity of the `Item`, and otherwise used the latest ones. In
  C++ and C the caller sets `expected`.
- **Fix.** The terms of a copy come from its own `price` and `fields`. JavaScript can't tell 2.0 from 2, so the exact
  types come from the latest item if it is equal, or else from the field's declaration.
- **Tests.** `tests/typescript/session_test.js`.
- **Cost.** A copy gets a needless `terms_changed` if a table field has a whole floating-point number and the client no
  longer has the item.
