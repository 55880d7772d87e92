# A corrected statement did nothing for the same file

- **Found by** a model that read `train`.
- **Symptom.** A file was trained with too late a `learned-until`, and then with the right one. That run skipped the rows between the two times again, and exited with 0.
- **Cause.** The source's sequences cover skipped rows like sent ones, and precede every statement.
- **Fix.** With ids, the keys of the first statement show those rows, so the run is refused and names them. Sending them was rejected: if that run were interrupted, the first run's sequences would hide the rest again.
- **Test.** `CorrectionForTheSameFileIsRefusedUntilItsRowsAreLearned`.
- **Cost.** Two queries for each such row, only in a run that corrects a statement.
- **Open.** Without ids, or after `learned-rows`, nothing stored tells a skipped row from a sent one (`KnownIssueCorrectionForTheSameFileWithoutIdsIsIgnored`). Refusing every earlier statement was rejected on paper, since it refuses the harmless
  repetition of an old command. A run's record would need its statement, in a new format, which was not tried.

## A failed attempt without ids

A prototype refused a `learned-until` before the cluster's remembered one, if the source's last run had relied on a statement and had handled rows between the two times. It was run on the test fixture's 100 events:

| Command | Expected | Prototype |
|---|---|---|
| The same file with the corrected time | Refused | Refused |
| The skipped rows as a separate file | Learned | Learned |
| That separate file again | Skipped | **Refused** |
| The corrected command, once those rows are learned | Skipped | **Refused** |
| A right command again, after a later file has stated a later time | Skipped | **Refused** |

The cluster remembers only the latest of all stated times, and a run's sequences cover skipped rows like sent ones. So the prototype sees the same evidence in the first and the last case. Its refusal never ends, and
its advice would learn the rows twice in the three valid cases. It was not kept (`KnownIssueCorrectedTimeWithoutIdsIsIgnored`). A fix needs the statement in `RunRecord`, which has no free field. `622ba7d2` ignores a record of another format,
so that must wait for the finalization, and nothing would show that a separate file has supplied the rows.
