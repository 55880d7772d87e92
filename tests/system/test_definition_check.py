"""scripts/check_definitions.py finds each kind of definition that two files share."""

import subprocess
import sys
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[2]


def check_definitions(paths):
    command = [sys.executable, REPOSITORY / "scripts/check_definitions.py", *paths]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def write_sources(directory, texts):
    paths = [directory / "first.h", directory / "second.cc"]
    for path, text in zip(paths, texts, strict=True):
        path.write_text(f"namespace neurocut {{\n{text}\n}}\n")
    return paths


@pytest.mark.parametrize(
    "texts",
    [
        ("class Name {};", "struct alignas(64) Name { int value; };"),
        ("class [[nodiscard]] Name final : public Base {};", "union Name {};"),
        ("enum class Name : uint8_t { kOne };", "enum Name { kTwo };"),
        ("template <typename T>\nclass Name {};", "template <typename U>\nclass Name {};"),
        ("inline constexpr int Name = 65'535;", "inline constexpr int Name = 4096;"),
        ("int Name = 1;", "int Name = 2;"),
        ("inline int Name(const Row& row, int a = 1) {}", "long Name(const Row& x, int b) {}"),
    ],
)
def test_duplicate_is_reported(tmp_path, texts):
    result = check_definitions(write_sources(tmp_path, texts))
    assert result.returncode == 1
    assert result.stdout.startswith("neurocut::Name")


@pytest.mark.parametrize(
    "texts",
    [
        ("class Name {};", "namespace {\nclass Name {};\n}"),
        ("class Name {};", "namespace inner {\nclass Name {};\n}"),
        ("class Name;", "class Name {};"),
        ("constexpr int Name = 1;", "constexpr int Name = 2;"),
        ("inline int Name(int value) {}", "int Name(float value) {}"),
        ("inline int Name() {}", "static int Name() {}"),
    ],
)
def test_distinct_entities_are_accepted(tmp_path, texts):
    assert check_definitions(write_sources(tmp_path, texts)).returncode == 0
