# `init --model` with a pipe exits 0 and stores an empty model

A model testing earlier leads found it.

- **How it showed.** `init --model /dev/stdin` printed the right layout, and every node then exited with "network.neurons is missing".
- **Cause.** `InstallModel` reads the path a second time, and a pipe is empty by then.
- **Fix.** It refuses a model that is neither a regular file nor a directory, so `init` and `up` write no cluster.
- **Test.** `test_model_from_a_pipe_is_refused` in `tests/system/test_special_paths.py` failed on d6211c7. The script passes.
- **Cost.** None: no pipe ever gave a working cluster.
