# The advice for a missing line feed damaged a compressed file

**Found by** a model that followed `echo >> FILE` for a gzip and a zstd file. Neither could be read afterwards.

**Cause.** The refusal did not know of the compression.

**Fix.** It advises `echo | gzip >> FILE`, or `zstd`. Accepting the row would be wrong: an intact compressed copy may have been made of a partly written file. It has no cost.

**Test.** `test_the_advised_line_feed_leaves_a_compressed_file_readable` runs the advice.
