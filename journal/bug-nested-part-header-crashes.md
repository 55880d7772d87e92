# A part file's header crashes the reader, or is accepted although its format forbids it

A model testing against outside specifications found both.

- **How it showed.** 200,000 nested arrays under `__metadata__` gave SIGSEGV. Overlapping tensors and trailing bytes were accepted.
- **Cause.** The parsed header was copied, which recurses for each level. Each tensor's range was checked alone.
- **Fix.** The header is read by reference, `__metadata__` must be a map of strings, and the tensors must cover the data exactly once.
- **Test.** The five cases of `test_invalid_part_is_refused_by_name` in `tests/system/test_written_directories.py` failed on d6211c7. The script passes.
- **Cost.** Another tool's file with padding between tensors is refused. neurocut's writer leaves none.
