#!/usr/bin/python3
"""Prints a labelled table with skewed categories, for bench/files/time_files.py.

Its columns are f00, f01 and so on, as in the models of examples/, then `amount` and `label`.
"""

import argparse
import csv
import json
import math
import random
import sys
import zlib

# Of the fields, in turn.
CARDINALITIES = (100_000, 5_000, 12, 300, 1_000_000, 40)
INFORMATIVE_FIELD_COUNT = 6


def generate_row(generator: random.Random, field_count: int) -> dict[str, object]:
    row: dict[str, object] = {}
    log_amount = generator.gauss(3, 1)
    logit = -6 + 0.7 * log_amount
    for index in range(field_count):
        category = f"v{int(CARDINALITIES[index % len(CARDINALITIES)] ** generator.random())}"
        row[f"f{index:02}"] = category
        if index < INFORMATIVE_FIELD_COUNT:
            logit += 3 * (zlib.crc32(f"{index}{category}".encode()) / 2**32 - 0.5)
    row["amount"] = round(math.exp(log_amount), 2)
    row["label"] = int(generator.random() < 1 / (1 + math.exp(-logit)))
    return row


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("row_count", type=int)
    parser.add_argument("field_count", type=int, help="categorical fields")
    parser.add_argument("--json-lines", action="store_true", help="instead of CSV")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    generator = random.Random(arguments.seed)
    writer = csv.writer(sys.stdout, lineterminator="\n")
    for row_index in range(arguments.row_count):
        row = generate_row(generator, arguments.field_count)
        if arguments.json_lines:
            print(json.dumps(row))
            continue
        if row_index == 0:
            writer.writerow(row)
        writer.writerow(row.values())


if __name__ == "__main__":
    main()
