# `import` joins Matrix Market layers whose shapes contradict each other

A model testing the operator's tools found it.

- **How it showed.** PyTorch matrices without `--transpose` gave another network, with exit code 0.
- **Cause.** A layer got the larger of the sizes that its two files state.
- **Fix.** The sizes must be equal, and the error names both.
- **Test.** `test_matrices_must_agree_on_a_layers_size` in `tests/system/test_imported_layers.py` failed before the fix. The script passes.
- **Cost.** Files that understate a layer's size need a corrected size line.
