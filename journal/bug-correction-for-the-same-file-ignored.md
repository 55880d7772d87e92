# A corrected statement did nothing for the same file

- **Found by** a model that read `train`.
- **Symptom.** A file was trained with too late a `learned-until`, and then with the right one. That run skipped the rows between the two times again, and exited with 0.
- **Cause.** The source's sequences cover skipped rows like sent ones, and precede every statement.
- **Fix.** With ids, the keys of the first statement show those rows, so the run is refused and names them. Sending them was rejected: if that run were interrupted, the first run's sequences would hide the rest again.
- **Test.** `CorrectionForTheSameFileIsRefusedUntilItsRowsAreLearned`.
- **Cost.** Two queries for each such row, only in a run that corrects a statement.
- **Open.** Without ids, or after `learned-rows`, nothing stored tells a skipped row from a sent one (`KnownIssueCorrectionForTheSameFileWithoutIdsIsIgnored`). Refusing every earlier statement was rejected on paper, since it refuses the harmless
  repetition of an old command. A run's record would need its statement, in a new format, which was not tried.
