# Controllers can migrate one table page to different pages

Found by a model reviewing [the repair of pages](bug-table-pages-not-repaired.md), and reproduced in a unit test. This bug is open.

**How it shows.** Two controllers whose tables of an earlier release have different idempotency records get different hashes for the same page, so neither can repair the other's.
A controller with a damaged page still gets a whole table from an intact peer. Commits stop only if every controller has a damaged migrated page.

**Cause.** The old pages have no versions. The migration bounds them by the oldest idempotency record, which depends on when the table was stored.

**Why it stays.** No fix was tried. The only bound that every controller knows is an infinite one, with which any later rollback would make all these producers `unknown`. Agreeing on one needs a migration through the log.

**Test.** `KnownIssueControllersMigrateOnePageToDifferentPages` expects the different hashes.
