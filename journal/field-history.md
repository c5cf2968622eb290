# Saved fields across edits

## Problem

An object saved only the values that differed from their defaults, each in the section of its
visibility, and only a script's write moved or migrated them. Outside tests of 0.2.0 found that a field
changed from `public` to `server` still reached clients, that a changed default repainted bought cars,
and that a version saved before its migration skipped it. Reading the code showed more of the kind:

- A removed public field stayed visible, and a changed field type read as the default.
- Clients saw unmigrated values until a script read the object.
- A removed migration was skipped by dormant objects.
- During a reload, old scripts could read and write an object that new ones had migrated.

Dormant objects can outnumber live ones a hundredfold, so no edit may visit them. The options below
were reasoned about; only the chosen ones were built.

## Defaults

| Option | Objection |
|---|---|
| Save every value at creation | Each object and each view record pays for every field. The objects of 0.2.0 still need a record of the old defaults. |
| Keep the defaults of each revision, and stamp objects | Every client library needs the stamp and the history. |
| **The value of an unsaved field never changes** | After an edit, each new object saves the field. |

`default_value` stays at the field's first default, and `changed_default` has that of the files. No
existing object and no client changes, and the objects of 0.2.0 keep what they read at the upgrade.

## Visibility

| Option | Objection |
|---|---|
| Refuse the edit | Closing a leak is the edit that must work, and 0.2.0 has left misplaced values. |
| Filter in the gateway | It never gets the server section, so it can't widen. A filtered state has the same tick, which views don't send. |
| Project in the log's feed | The same tick again, and the log would have to know the game's sections. |
| **The owner rewrites the object** | Needs a sweep, and care where an object gets new viewers first. |

A node examines each object at its adoption and after a reload, in slices of 1 ms. It compares the
sections with the definition and doesn't trust a stamp, which also repairs the data of 0.2.0. Two
paths can't wait for the sweep: a login updates the character's contents first, and a transaction
updates the items that it moves, which covers old messages.

Three things were missing from the first design:

- A node that still ran the old definition would make a hidden field public again, with a value that
  new scripts had written as a secret. `state_version` can't tell it, because 0.2.0 accepted lower
  versions. So types have a `revision` that only rises, and a node leaves a later one alone.
- Widening before a migration reveals the old meaning of a name. Only narrowing precedes it.
- Three sections of 8 KiB don't fit one of 16 KiB, and a refused rewrite would be a leak. The server
  section now has 64 KiB, and the rewrite is exempt from the growth limits.

## Migrations

`apply` refuses a version without its migration. Leaving such objects at their old version instead
would let scripts write new fields that the late migration then overwrites. `validate` doesn't check
this, so that the files of a running 0.2.0 world stay valid.

A migration gets the default of a removed field. Otherwise `fields.paint = fields.color` would turn
a white car into the default of `paint`. The name of a dropped field can't be used again, since a
dormant object would pass its old value through every migration into the new field.

A migration first read `nil` for a kept field whose value equalled its default, since such a value is
not saved. An outside test found that `fields.code = fields.code + 1` then fails for every object with
0, and `fields.label = fields.color` silently loses `white`. Passing every default would break
`fields.new = fields.new or fields.old`, and change migrations that half of the objects have already
run. So `apply` saves in each field the first migration that follows it, and the defaults are inserted
before each migration. An object that skips several versions while dormant gets the same result as a live one.
