# `OtherProducersGoOn` failed for some seeds

Found by a model that ran the scenario on more seeds.

- **How it showed.** One of 30 fresh seeds had 135 acknowledgements in 3 s, where the test required over 150.
- **Cause.** The test. That seed's model has a work limit that half of the batches exceed, and those correctly get 413. The other producers were not delayed.
- **Fix.** The test counts acknowledgements and 413 together, and requires over 250 of the about 300 that are sent. That is stricter unless over 100 get 413.
  A second reader noted that it passes with no acknowledgement at all, so the test also runs a model without a work limit, and there requires over 250 acknowledgements.
- **Test.** Seeds 80,001 to 80,030 pass. A first limit of 300 was a wrong guess of the offered load.
