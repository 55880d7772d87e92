# `import` read pandas' default header as a connection

**Found by** a model testing the clients. The header `0,1,2` became a connection of weight 2, and input 1 a hidden neuron.

**Cause.** Any first line with a number was a row.

**Fix.** That line (`0,1` for two columns) is refused if the next row's value is not spelled as an integer, as pandas' floats never are.
A frame of only integers gives the same bytes as a valid edge list, and is still read as one.

**Test.** `ColumnIndicesAboveFloatsAreRefused`. The integer case of `test_default_pandas_header_is_no_connection` is an expected failure.

**Cost.** A file that really starts with those two rows needs a header.

[Declared inputs](declared-inputs.md) later replaced this rule.
