#!/usr/bin/python3
"""Checks the links of all Markdown files, and the tests that the known issues and promises name.

Prints each problem, and exits with 1 if there is one.
"""

import ast
import functools
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
KNOWN_ISSUES = ROOT / "docs/known-issues.md"
PROMISES = ROOT / "docs/promises.md"
CPP_TEST = re.compile(r"^TEST(?:_F|_P)?\(\s*(\w+),\s*(\w+)\)", re.MULTILINE)


def list_files(*patterns: str) -> list[Path]:
    command = ["git", "ls-files", "--cached", "--others", "--exclude-standard", *patterns]
    paths = (ROOT / name for name in subprocess.check_output(command, cwd=ROOT, text=True).split())
    return [path for path in paths if path.exists()]


def read_prose(path: Path) -> str:
    return re.sub(r"(?ms)^ *```.*?^ *```", "", path.read_text())


@functools.cache
def list_anchors(path: Path) -> set[str]:
    anchors: set[str] = set()
    for heading in re.findall(r"(?m)^#+ (.*)", read_prose(path)):
        text = re.sub(r"\]\(.*?\)", "", heading).lower()
        anchor = base = re.sub(r"[^\w -]", "", text).replace(" ", "-")
        repeat_count = 0
        while anchor in anchors:
            repeat_count += 1
            anchor = f"{base}-{repeat_count}"
        anchors.add(anchor)
    return anchors


def check_links() -> Iterator[str]:
    for path in list_files("*.md"):
        text = re.sub(r"`[^`\n]*`", "", read_prose(path))
        for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", text):
            name, _, anchor = link.partition("#")
            target = path.parent / name if name else path
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                yield f"{path.relative_to(ROOT)}: broken link {link}"


def find_tests() -> Iterator[tuple[str, str, bool]]:
    """Yields each test's suite, its name, and whether it is an expected failure."""
    for path in list_files("tests/*.cc"):
        for suite, name in CPP_TEST.findall(path.read_text()):
            yield suite, name, "KnownIssue" in suite + name
    for path in list_files("tests/*.py"):
        text = path.read_text()
        is_marked_module = re.search(r"(?m)^pytestmark = .*known_issue", text) is not None
        for node in ast.parse(text).body:
            if isinstance(node, ast.FunctionDef) and node.name.startswith("test_"):
                decorators = " ".join(map(ast.unparse, node.decorator_list))
                is_marked = re.search(r"mark\.xfail|known_issue", decorators) is not None
                yield "", node.name, is_marked_module or is_marked


def check_tests() -> Iterator[str]:
    tests = list(find_tests())
    names = {name for test in tests for name in (test[0], test[1], f"{test[0]}.{test[1]}")}
    paths = [str(path) for path in list_files("tests", "bench", "scripts")]
    for page in (KNOWN_ISSUES, PROMISES):
        for text in re.findall(r"`([\w./-]+)(?: [^`]*)?`", read_prose(page)):
            if re.search(r"^bench/|\.(py|cc|h)$", text):
                exists = any(path.endswith(f"/{text}") for path in paths)
            else:
                exists = text in names or not re.match(r"test_|([A-Z][a-z]+\d*){4}|\w+Test\b", text)
            if not exists:
                yield f"{page.relative_to(ROOT)}: no test is named {text}"
    listed_names = set(re.findall(r"\w+", KNOWN_ISSUES.read_text()))
    for _, name, is_expected_failure in tests:
        if is_expected_failure and name not in listed_names:
            yield f"{KNOWN_ISSUES.relative_to(ROOT)}: no row has the expected failure {name}"


def main() -> int:
    problems = [*check_links(), *check_tests()]
    for problem in problems:
        print(problem)
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main())
