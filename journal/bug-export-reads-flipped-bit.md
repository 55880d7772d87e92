# An export failed after a bit flip, with wrong advice

Found by a model reviewing the line checksums, and reproduced in the simulation.

**How it showed.** A server sent a corrupt cell to an export, although another replica was intact. The digest check refuses such an export, but its message advised deleting the key `network.digest`.

**Cause.** Exports read cells without their checksums, and the message was that for an edited network directory.

**Fix.** An export verifies the cells and old values that it reads, and the gateway asks another replica after a mismatch. For any other error the digest check now advises exporting again.

**Test.** `ExportTest.ContinuesOnAnotherReplicaAfterABitFlip` fails without the fix. No test covers the message.

**Cost.** One checksum for each exported cache line, which was not measured.
