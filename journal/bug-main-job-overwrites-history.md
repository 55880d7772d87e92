# `bench/main-job 1 1` wrote both histories to one file

Found by a model testing the benchmark.

**How it showed.** `verify` lacked the first run's batches, so repeated runs could not be verified.

**Cause and fix.** The file was named after the load, and is now named after the run's number.

**Test.** `test_main_job_keeps_the_history_of_each_run`.

**Cost.** None.
