# The label of a payment was ignored in another letter case

Found by a model testing `ingest`.

- **How it showed.** With a labels topic, 16 of 16 payments with `"Fraud": 1` were learned as good. Without one, the same key was read.
- **Cause.** The join looked up the label, id and time by their exact spelling.
- **Fix.** They match like the columns of a file. An exact id or time key wins over another spelling, so messages with both `id` and `ID` still work.
- **Cost.** One more pass over the other keys of a message.
- **Test.** `test_own_label_id_and_time_match_in_any_letter_case` in `tests/system/ingest/test_ingest_labels.py`.
