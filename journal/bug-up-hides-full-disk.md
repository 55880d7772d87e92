# `up` did not say that the disk was too full to start

Found by a model testing the operator's tools.

- **How it showed.** With 100 MB free, `up` repeated cold starts until its timeout, and said only "no coordinator answers". Nothing was lost.
- **Cause.** Each new etcd member preallocates its log files. It fails while its controller keeps running, so `up` saw no failing node.
- **Fix.** The progress lines and the error of `up` give the free space if it is too little for a member. `up` keeps waiting, since freeing space is enough. There is no cost.
- **Test.** `test_start_on_a_full_disk_names_the_cause`.
