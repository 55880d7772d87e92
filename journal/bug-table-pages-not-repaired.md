# One damaged table page on each controller stopped the cluster for good

Found by a model testing disk faults.

**Symptom.** After one bit was flipped in a different `ledger-page-*` on each controller, nothing committed, although every page had two good copies.

**Cause.** One bad page discarded a controller's whole table, and only a whole table could be sent to a peer.

**Fix.** A controller keeps its snapshot and intact pages, requests the others by hash, and serves those that it has.

**Test.** `TablePageRepairTest` in `replication/log_recovery_test.cc` fails without the fix. The reproduction passes.

**Cost and limits.** One field in a log request. Controllers that migrated an earlier format at different versions may have different pages for the same producers.
Such a page is repaired only from a whole table, as before.
