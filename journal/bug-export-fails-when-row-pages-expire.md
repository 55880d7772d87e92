# An export failed if row pages expired during its wait for the scrub

Found by a model that paused one of three replicas during `train` and `export`.

- **How it showed.** The export ended with "no majority of controllers answered in time", although all were healthy.
- **Cause.** It fetched the pages of its applied batch table after the wait. Controllers keep only 32 expired pages, which is about 350,000 further rows.
- **Fix.** It fetches them right after its start, oldest first.
- **Test.** `test_export_reads_the_row_pages_before_its_wait`. It replaces an expected failure that trained 3.9 million rows.
- **Cost.** The command holds the pages, up to 160 MB, during the wait, and fetches them again if a rollback makes it start again.
