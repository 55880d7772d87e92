"""Derives a request's rows and labels from a seed, so that a history need not store them."""

import random
from dataclasses import dataclass

# These match model.toml.
INPUT_COUNT = 600
CATEGORY_COUNTS = {"customer": 400, "terminal": 60, "country": 8}
EMPTY_CONTENT_SEED = -1


@dataclass(frozen=True)
class Content:
    rows_key: str  # "transactions" or "inputs".
    rows: list
    labels: list
    is_valid: bool  # If false, only the last row is invalid.


def generate_transaction(generator):
    row = {name: generator.randrange(count) for name, count in CATEGORY_COUNTS.items()}
    row["customer"] = f"clé-{row['customer']}"
    row["amount"] = round(generator.uniform(-20, 500), 2)
    if generator.random() < 0.2:
        row[generator.choice(list(row))] = generator.choice([None, ""])
    return row


def generate_inputs(generator, input_count):
    """Indices may repeat, and values may be 0 or negative."""
    return {
        "indices": [generator.randrange(INPUT_COUNT) for _ in range(input_count)],
        "values": [round(generator.uniform(-0.5, 1.5), 2) for _ in range(input_count)],
    }


def generate_content(seed):
    """3% of seeds give an invalid last row, and 3% a row near the model's work limit."""
    if seed == EMPTY_CONTENT_SEED:
        return Content("transactions", [], [], is_valid=True)
    generator = random.Random(seed)
    row_count = generator.choice([1, 1, 1, 2, 3, 5, 12])
    if generator.random() < 0.002:
        row_count = 300
    if generator.random() < 0.5:
        rows_key, invalid_row = "transactions", {"unknown_field": 1}
        rows = [generate_transaction(generator) for _ in range(row_count)]
    else:
        rows_key, invalid_row = "inputs", {"indices": [INPUT_COUNT], "values": [1]}
        rows = [generate_inputs(generator, generator.randrange(7)) for _ in range(row_count)]
        if generator.random() < 0.06:
            rows.append(generate_inputs(generator, generator.randrange(30, 70)))
    is_valid = generator.random() >= 0.03
    if not is_valid:
        rows.append(invalid_row)
    labels = [int(generator.random() < (0.7 if row.get("country") == 0 else 0.2)) for row in rows]
    return Content(rows_key, rows, labels, is_valid)
