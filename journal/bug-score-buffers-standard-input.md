# `score -` printed nothing while its pipe stayed open

Suspected by a model testing the file commands.

**How it showed.** A slow writer got no score until it had written 2,000 rows or closed the pipe.

**Cause.** The command filled eight requests of 250 rows before it sent any.

**Fix.** After each 20 ms of waiting for input, it scores the rows that it has. A limit on a single wait would never be reached by a steady writer.

**Test.** `test_scores_are_printed_while_a_pipe_stays_open` fails without the fix.

**Cost.** Two more system calls for each 64 KiB of input. CSV still waits for the 20 lines that may hold its header.
