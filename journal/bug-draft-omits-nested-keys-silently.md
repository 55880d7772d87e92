# `draft` left out JSON objects and arrays silently

Found by a model testing with public tables.

**How it showed.** With `"card": {"id": "c7"}` in each row, neither the model nor a warning named `card`.

**Cause.** The reader passed only scalar cells to the profile.

**Fix.** It also passes the keys of objects and arrays, and such a column is left out with a warning and a commented line, like any other.

**Test.** `KeysWithObjectsOrArraysAreLeftOutWithAWarning`. `GivesTheSameDraftForEachFormat` had such a key in its JSON rows only, and no longer does.

**Cost.** None.
