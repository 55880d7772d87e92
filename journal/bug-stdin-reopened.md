# `-` reopened standard input

**Found by** a model testing the clients. It read skipped rows again, and failed for a socket or another user's pipe.

**Cause.** It opened the path `/dev/stdin`.

**Fix.** It reads descriptor 0, and waits if that is non-blocking.

**Test.** `test_standard_input_is_read_from_its_offset_and_from_a_socket` in `tests/system/test_file_input.py` fails with
d6211c7.
