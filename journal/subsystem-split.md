# Splitting the coordinator and the server by subsystem

## The problem

Steps, storage and reconfiguration are each to be redesigned, and all three would have edited the same places. `Coordinator` was one
class in two files, 630 lines of methods over one set of fields. `ServerNode` wired every part itself. `DesiredState` and `ServerStatus`
were flat lists with field numbers up to 90. One setting, `max_pause_duration`, had four meanings.

## Options

| Question | Option | Result |
|---|---|---|
| Who owns the attempt? | Each mode, so that leaving the mode destroys it | Not built. The timeout scale, replica weights and broken links outlast attempts and modes, and all three modes share the handling of failures. |
| | One `AttemptRunner`; a change of mode discards its attempt | Chosen. It replaces the separate resets for a restore and for a rollback that is no longer ready. |
| Who owns the step's batches? | `StepMode` | Not built. They wait through a replay, and their segments must be renewed meanwhile. |
| | `OpenStep`, beside the modes | Chosen. |
| How is `Tuning` split? | Base classes, which keep `tuning.field` | Not built: designated initializers cannot name a base's fields. |
| | Members for passes, scoring, steps and storage | Chosen. The shared timeouts stay together in `Tuning`, since most derive from two of them. |
| Who knows the stored checkpoints? | `ReplicaTracker`, as before | The redesigns of steps and storage would meet in it. The queries moved to `CheckpointInventory`. |

## Showing that nothing changed

`simulate` prints a hash of every event's time and of the generator's final state. Without a cost model, message sizes affect neither,
so the hash also survives new field numbers.

| Change | Seeds | Hash before and after |
|---|---|---|
| Tracker, messages, tuning, names | 900001 to 900200; `--admin` 910001 to 910060 | `598dd5f88721e3dc`; `213dca1b5fcf01e8` |
| Coordinator | The same | The same |
| Server, on a later base | 920001 to 920100; `--admin` 910001 to 910060 | `23d7f039b29802d7`; `e90499d56481805c` |

The first split of the server passed every seed with another hash. It constructed the storage parts before the compute parts, and
opened its links at another point. Constructors draw random numbers, so their order is part of a run; the old order restored the hash.

## Cost of the invariant checks

User CPU seconds for 12 seeds (14 million events), run alternately on a busy machine:

| Checks | Runs |
|---|---|
| None | 35.2, 34.2, 29.5 |
| `ReplicaTracker` | 34.0, 36.1, 37.8 |
| Also the coordinator's other parts and `Replica` | 33.2, 34.4, 39.7 |

The medians are within 6%, and the runs of one program differ by up to 20%. No seed has broken an invariant so far.

## Kept as it was

The attempt of a rollback has no batches, but `AttemptSupervisor` applies the timeout of a divisible step to it. A slow one would
be logged as "splitting a step of 0 batches" and reported to `StepSizer`. `SlowRollbackTest` later reproduced that, and such an attempt now has only the progress timeout.
