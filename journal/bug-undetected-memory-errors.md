# Some memory errors give wrong scores or steps (a limit of the fault model)

This is what remains of [a bug](bug-bit-flip-wrong-scores.md) that a model found by flipping bits in a server's memory.

- **How it shows.** In simulation, one flipped bit in a stage reply on a gateway gives a wrong score. One in a label on a server, or in a gradient on the coordinator, stays in the model, and no node reports it.
  An error that the line checksums miss gives wrong scores until the scrub.
- **Cause.** Checksums and the scrub cover only a replica's cells and indices. Every other value is computed once.
- **Why no software removes it.** A checksum on each buffer would leave the values before and after it unprotected. Only computing every pass and step twice covers them, and [the prototype for passes](bug-bit-flip-wrong-scores.md) broke other promises. ECC memory corrects such errors.
- **Tests.** `FaultModelTest` asserts these results. `ScrubLimitTest` does so for an error with a matching checksum whose process ends or pauses before its scan. Since [the checksums have 32 bits](full-line-checksums.md), such an error is one that happened before the checksum was computed, or about one in two billion of those with six or more bits.
