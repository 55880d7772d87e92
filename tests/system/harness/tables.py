"""Seeded tables for the file commands, and the formats that they are saved in."""

import csv
import json
import random


def make_table(seed, row_count):
    """The rows have the fields of PAYMENT_MODEL, an id that is no field, and the label `fraud`."""
    generator = random.Random(seed)
    return [
        {
            "id": f"{seed}-{index}",
            "customer": f"c{generator.randrange(1000)}",
            "terminal": generator.random() < 0.5,
            "amount": generator.randrange(100, 50_000) / 100,
            "fraud": int(generator.random() < 0.1),
        }
        for index in range(row_count)
    ]


def invert_labels(rows, row_indices):
    return [
        row | {"fraud": 1 - row["fraud"]} if index in row_indices else row
        for index, row in enumerate(rows)
    ]


def write_table(path, rows, delimiter=","):
    """Writes JSON Lines for the suffix .jsonl, and CSV for any other."""
    with path.open("w", newline="") as file:
        if path.suffix == ".jsonl":
            file.writelines(json.dumps(row) + "\n" for row in rows)
        else:
            writer = csv.DictWriter(file, list(rows[0]), delimiter=delimiter, lineterminator="\n")
            writer.writeheader()
            writer.writerows(rows)
    return path
