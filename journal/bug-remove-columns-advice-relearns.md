# The advice to remove columns removed the ids of later lines

**Found by** a model testing the clients. A cumulative export with changed metadata was refused. Without its other columns, as advised, 400 rows that it shared with another file were learned twice.

**Cause.** The advice applied to the whole file, although only its first lines had been compared.

**Fix.** It applies to those lines. The later ones become another file, with their ids.

**Test.** `AdviceForOtherColumnValuesKeepsTheIdsOfLaterLines`.

**Cost.** Two runs instead of one.
