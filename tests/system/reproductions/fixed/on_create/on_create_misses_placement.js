// In an apply above 512 KiB, find_nearby in on_create omits a placement without a unique key that a
// later record creates. --control gives each shop 1 item instead of 300, so the apply is one record.
import { expectEqual } from "../../harness/index.js";
import { searchWellInOnCreate } from "../../harness/large_apply.js";

expectEqual("the well in on_create", await searchWellInOnCreate(), "found");
