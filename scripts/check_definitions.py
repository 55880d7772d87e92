"""Usage: check_definitions.py SOURCE_FILE...

Fails if two C++ files define the same type, variable or function with external linkage. That breaks
the one-definition rule, and neither the compiler nor the linker reports it: the linker keeps one
copy of each inline function and template instance, and the first match in the static libraries.
"""

import json
import re
import subprocess
import sys
from collections import defaultdict
from typing import Any

Tag = dict[str, Any]

# Each program defines these functions once.
ENTRY_POINTS = {"main", "ConfigureBenchmark", "TestInput"}
ENTRY_POINTS |= {"GetSupportedClusterVersions", "AdaptRecordToRelease"}  # See runtime/release.h.
CTAGS_COMMAND = [
    "ctags-universal",
    "--language-force=C++",
    "--kinds-C++={class}{struct}{union}{enum}{function}{variable}",
    "--fields=+{signature}{line}",
    "--fields-C++=+{properties}{specialization}",
    "--output-format=json",
    # Without this definition, ctags skips a type that has an alignment.
    *("-D", "alignas(bytes)="),
    *("-f", "-"),
]
DEFAULT_ARGUMENT = re.compile(r"=[^,]*(?=,|\)[^)]*$)")
PARAMETER_NAME = re.compile(r"(?<!const) \w+(?=[,)])")


def has_external_linkage(tag: Tag) -> bool:
    properties = tag.get("properties", "").split(",")
    if "__anon" in tag.get("scope", "") or "static" in properties:
        return False
    if tag["kind"] != "variable" or "inline" in properties or "extern" in properties:
        return True
    return not re.match(r"/\^const(expr)? ", tag["pattern"])


def format_identity(tag: Tag) -> str:
    """Returns the qualified name, with the template arguments or the parameter types."""
    parameter_types = PARAMETER_NAME.sub("", DEFAULT_ARGUMENT.sub("", tag.get("signature", "")))
    return f"{tag.get('scope', '')}::{tag['name']}{tag.get('specialization', '')}{parameter_types}"


def find_duplicates(paths: list[str]) -> dict[str, dict[str, int]]:
    """Maps each identity that several files define to the line number in each file."""
    output = subprocess.run([*CTAGS_COMMAND, *paths], stdout=subprocess.PIPE, check=True).stdout
    definitions: dict[str, dict[str, int]] = defaultdict(dict)
    for tag in map(json.loads, output.splitlines()):
        is_macro_call = tag["kind"] == "function" and tag["name"].isupper()
        # The check of a class covers its members.
        is_member = tag.get("scopeKind", "namespace") != "namespace"
        if is_macro_call or is_member or tag["name"] in ENTRY_POINTS:
            continue
        if has_external_linkage(tag):
            definitions[format_identity(tag)][tag["path"]] = tag["line"]
    return {identity: lines for identity, lines in definitions.items() if len(lines) > 1}


def main() -> int:
    duplicates = find_duplicates(sys.argv[1:])
    for identity, lines in sorted(duplicates.items()):
        locations = " and ".join(f"{path}:{line}" for path, line in lines.items())
        print(f"{identity} is defined at {locations}")
    return 1 if duplicates else 0


if __name__ == "__main__":
    sys.exit(main())
