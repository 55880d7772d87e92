# A truncated label was learned as the opposite label

**Found by** a model testing the clients. A growing file ended after the comma with `--negative ""`, or within `chargeback_reversed`. `train` learned the wrong label and exited with 0.

**Cause.** The check for a partly written last line assumed that a truncated label is invalid.

**Fix.** A label is exempt only if it is no prefix of a label of the other class.

**Test.** `LastLabelMayBeTruncatedIfItIsAPrefixOfTheOppositeLabel`.

**Cost.** A complete file that ends in such a label needs a line feed.
