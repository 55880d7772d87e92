# `import` took a first row of error values for a header

Found by a model testing the file commands.

- **How it showed.** A first row `#N/A,#N/A,#N/A` was dropped with exit code 0.
- **Cause.** Any first row without a number was a header.
- **Fix.** A listed spreadsheet error value makes it a row, which is then refused.
- **Test.** `test_spreadsheet_error_values_are_no_header`.
- **Cost.** A column may not have such a name.

[Declared inputs](declared-inputs.md) later replaced the list of error values.
