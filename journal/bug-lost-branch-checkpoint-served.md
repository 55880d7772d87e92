# After an accepted loss, servers kept states of the history that was given up

Found by a model testing the recovery from lost commits, as `lost-branch-checkpoint-served` and `lost-branch-state-blocks-service`.

- **How it showed.** A cluster continued from old disks while its only witness was down, and the operator then followed either remedy.
  A healthy cluster gave 16 to 300 wrong scores of 300 if both histories had a step with the same version and attempt number. Without that
  coincidence, running servers kept a lost state, and nothing was served.
- **Cause.** Both histories count the same epochs, and each epoch counted its attempts from 1. So one state id could name two states, and for
  a version before the log only the epoch's number could be compared.
- **Fix.** An epoch's attempt numbers start at a value that is derived from its random id. A state before the log is checked against that id,
  by the full lineage, as a record already was.
- **Tests.** `StatesOfForksWithTheSameEpochNumberAreDistinct` and `NamesALostStateThatPrecedesTheLogByItsAttemptNumber`.
- **Cost.** Up to 8 more bytes for each attempt id in a message or record. No format changed: numbers were already 64 bits, and only ordered.
- **Limit.** A state that an earlier release numbered has no such evidence, and is still compared by its epoch's number.
