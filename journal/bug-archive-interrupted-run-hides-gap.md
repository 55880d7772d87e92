# An interrupted `archive` run hid its gap

Found by a model testing the operator's tools, as a lead from the code.

- **How it showed.** With one controller down, `archive --follow` that got `SIGTERM` within 20 s of a gap exited with 0 and no warning. After `SIGKILL`, the next run exited with 0.
- **Cause.** A gap was reported only once every controller had been searched, and a run took all gaps before the archive's newest step as reported.
- **Fix.** A stopping run reports what it lacks. The manifest has the version up to which finished runs have reported, and the next run continues there.
- **Tests.** `test_a_run_that_is_stopped_while_it_searches_reports_its_gap` and `test_the_next_run_reports_the_gap_of_a_killed_run`.
- **Cost.** Each run rewrites the manifest, in format 2. A run that is stopped during the search exits with 1 even if the next one finds the steps.
