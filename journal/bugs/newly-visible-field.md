# A newly visible field showed its default

- **Found by** a model review of the documented caveats.
- **Symptom.** After an edit made a field public, scripts read its 5,000 bytes while clients saw the default.
- **Cause.** A value that took its new section past 8 KiB stayed in the server section.
- **Fix.** Each section has room for the 24 KiB of all three. A write or a migration can no longer take an object past
  that total, or repeated edits would overflow any section. Refusing the edit was rejected: `apply` does not read
  dormant objects.
- **Test.** `tests/system/reproductions/fixed/world_edits/newly_visible_field_shows_default.js`.
- **Cost.** Under rules version 4 the log accepts a public section of 32 KiB and a controller section of 48 KiB.
