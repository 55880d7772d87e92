# Partly fixed: a paused server could not repair an error of several bits

Found by a model testing [the repair of memory](memory-repair.md).

- **How it showed.** After a pause of 5 s, no peer held the server's version, so it got no lines. All servers replayed the log, and scores were refused.
- **Fix.** The closed replica applies its peers' logged deltas until they hold its state. It then takes the damaged lines at that version, and compares all ranges with that version's digests.
  A delta adds to the bits of a weight, so an error that the checksums miss is still there at the comparison. The damaged lines may hold invalid values on the way, which this path accepts.
  A square sum depends on its output weight, so one that starts the next line is replaced too, and the replaced cells are marked as changed for the next checkpoint.
- **Tests.** `MultiBitErrorTest.PausedTrainerNeedsNoReplay`, with two bits and with a third of all lines overwritten, and `CatchUpOfARepairDoesNotHideItsWrongGradients`.
- **Not chosen.** Subtracting the deltas from a peer's newest lines. The prediction of a square sum has no exact inverse.
- **Cost.** A square sum with an error that the checksums miss can decay to the right value during those steps. No pass reads square sums, and a load checks each checkpoint's digest.
- **Open.** The delta logs must reach the server's version. They hold a quarter of the partition's memory, which is 2 s in the original simulated case, so that still fails (`MultiBitErrorOnATrainerThatIsPausedBeyondTheDeltaLogCausesAReplay`).
  Starting at the peers' refusal instead of after 3 s, which was kept, did not suffice for it.
