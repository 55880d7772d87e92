# The next run of a paused file was learned

**Found by** a model testing the file commands. `training pause --producer file-SOURCE-0` stopped that run, and the same command then succeeded.

**Cause.** Each run has a producer of its own, and pauses compared whole ids.

**Fix.** A pause of one run covers every producer `file-SOURCE-N`. The coordinator decides that, because a token that may train cannot read the pauses.

**Cost.** Another file with the same first row is paused too.

**Test.** `test_a_pause_of_one_run_covers_the_other_runs_of_its_file`.
