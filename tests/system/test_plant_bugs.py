"""plant_bugs.py is too slow for CI, so this keeps its patterns in step with the source."""

import runpy

from harness.processes import SOURCE_DIRECTORY


def test_every_mutation_matches_the_source_once():
    mutations = runpy.run_path(SOURCE_DIRECTORY / "tests/simulation/plant_bugs.py")["MUTATIONS"]
    assert mutations
    for name, relative_path, original, _ in mutations:
        assert (SOURCE_DIRECTORY / "src" / relative_path).read_text().count(original) == 1, name
