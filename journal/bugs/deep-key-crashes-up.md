# A very deep dotted key crashed `up`

**Found by** an independent model tester of the operator's tools.

**How it showed.** A saved TOML file with a key of 200,000 parts ended `up` with `SIGSEGV`, which stopped the city.

**Cause.** toml++ 3.3 limits nested values, but not the parts of a key, and it recurses once per table.

**Fix.** `parse_toml_document` first scans the text, and refuses more than 32 parts or 32 nested brackets. The two
limits multiply, so both are needed. World files, `cluster.toml` and benchmark scenarios use it. A check after
parsing comes too late, and counting a line's dots would refuse a long list of waypoints.

**Tests.** `RefusesAKeyWithTooManyParts` and the two tests after it in `world/world_files`.

**Cost.** One more pass over each file.
