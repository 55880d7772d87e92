# Some memory errors give wrong scores or steps (open)

This is what remains of [a bug](bug-bit-flip-wrong-scores.md) that a model found by flipping bits in a server's memory.

- **How it shows.** In simulation, one flipped bit in a stage reply on a gateway gives a wrong score. One in a label on a server, or in a gradient on the coordinator, stays in the model, and no node reports it.
  An error that the line checksums miss gives wrong scores until the scrub.
- **Cause.** Checksums and the scrub cover only a replica's cells and indices. Every other value is computed once.
- **Why it is open.** A checksum on each buffer would leave the values before and after it unprotected. Only computing every pass and step twice covers them, which was not attempted. ECC memory corrects such errors.
- **Tests.** The four expected failures of `UndetectedErrorTest`.
