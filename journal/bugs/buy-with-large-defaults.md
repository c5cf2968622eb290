# `buy` throws for an item with large defaults

- **Found by:** an independent model tester.
- **Symptom:** TypeScript's `buy` and `sell` throw `RangeError` if the public defaults exceed 16 KiB.
- **Cause:** `expected` has a copy of every default.
- **Fix:** Terms that do not fit name such a field `default:NAME`, with a hash. Omitting it would miss an edit of the field or of its default.
- **Test:** `tests/system/reproductions/fixed/game_rules/buy_with_large_defaults_throws.js`.
- **Cost and limits:** A server of 0.3.0 ignores those fields. Values other than defaults must still fit in the action.
