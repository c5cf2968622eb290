// A lent character crosses a zone and logs in again, and its node then fails during that loan. After the restore, on_logout
// and on_login precede the earlier zone handlers. --control resumes the borrower's node before the login.
process.argv.push("--takeover");
await import("../fixed/login_overtakes_lent_zone_changes.js");
