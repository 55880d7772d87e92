# Open bugs in what `ingest` remembers

Found by a model testing `ingest`. No fix was attempted in code, since each needs a new stored format that concurrent processes agree on. Each has a strict expected failure.

| How it showed | Cause | What a fix needs | Test |
|---|---|---|---|
| A stream whose first run had learned nothing repeated all 20 rows of a file that was trained afterwards. | The check for learned files runs only before the options are stored. | A record of the files that a statement has covered. Repeating the check without it would ask for `--assume new` again at each start. | `test_stream_without_learned_rows_repeats_no_file_that_was_trained_since` |
| A valid label followed its truncated copy, but the row became a dead letter. | An unreadable label is stored with its partition's latest time, which can be after the valid one's. | The labels' offsets in the table. Letting any later label win makes the table's merge operator non-associative. | `test_resent_label_with_an_earlier_time_replaces_its_damaged_copy` |
