# One process skipped the offsets that another one learned

- **Found by** a model that read [the fix of withdrawn skips](bug-ingest-withdrawn-skip.md).
- **Symptom.** Two `ingest` processes read one partition, and one had `--skip-offsets`. In either order, the offsets were both learned and recorded as skipped, so a replay omitted them. `consume_queue.py` had the same race.
- **Cause.** The record and the learned batch belong to different producers, and each process checked the other producer only when it made its plan.
- **Fix.** Both batches have `unless_claimed_by` with the other producer, so the coordinator applies only one of them. The other process plans again.
- **Tests.** `test_skip_is_not_recorded_for_offsets_that_another_process_has_learned`, `test_running_process_learns_no_offset_whose_skip_another_one_has_recorded` and `test_running_consumer_learns_no_offset_that_another_one_has_skipped`.

| Rejected on paper | Why |
|---|---|
| Claim the offsets first, and then record the skip | A crash between them lets a replay learn the skipped rows. |
| Retract the record after a conflict | A crash prevents it, and the conflict may be with a process that has completed the skip. |
| A rule in the coordinator for the names `kafka:...:skipped` | It would not serve other consumers. |

**Cost.** A batch's header has one more producer id, and its admission one more lookup. The race remains until the upgrade to cluster version 5 is finalized, and with a process of an earlier release.

## Before the finalization

`test_skip_before_the_finalization_is_not_recorded_for_learned_offsets` is an expected failure. Cluster version 4 has no batch that depends on two producers, so either order of the two batches has a race or a crash that separates them.

| Option | Outcome |
|---|---|
| Refuse a skip until the finalization | Built. `test_stream_continues_in_each_phase_of_an_upgrade` timed out at its skip. The last release has that option, and a stopped partition would force an upgrade to be finalized. |
| Record no skip, as the last release | On paper: every replay would then learn the skipped rows, also with one process. |
| Confirm the record after the claim, and stop a replay at an unconfirmed one | Not tried. It needs a third producer, and an option that learns such offsets. |

What remains omits only rows that an operator has asked to skip.
