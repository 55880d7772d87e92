# An error in `--kafka-options-file` printed a password

Found by a model testing `ingest`.

**How it showed.** The line `sasl.password: ...==` was printed as an unknown property.

**Cause.** librdkafka's errors quote keys and values.

**Fix.** Each line is checked as it is read, and an error has its number and at most a known key. Values are removed from the errors of `rd_kafka_new`.

**Test.** `test_error_in_the_options_file_names_its_line_and_no_value` and `test_invalid_sasl_options_print_no_value`.
