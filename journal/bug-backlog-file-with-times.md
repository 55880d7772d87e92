# `train` learned a backlog if the file had event times

- **Found by** a model that tested the feed limit's refusals.
- **Symptom.** After a day's rows, 900 chargebacks with 100 good rows took the false declines from 47 to 4,799 of about 4,900. They had the time of their export, or old times and `--keep-order`.
- **Cause.** Any time column turned off the check of stretches, even where the times say nothing about the order of the rows.
- **Fix.** A stretch ends only at a row whose time is later than all earlier ones. A check of each file's share would refuse a period that is split into one file for each label.
- **Cost.** A real wave of over 60% within one value of the time column, such as a date, needs `--assume complete`.
- **Test.** `test_backlog_file_with_times_does_not_multiply_false_declines`.
