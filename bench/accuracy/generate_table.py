#!/usr/bin/env python3
"""Writes a labelled CSV table with interactions, drift and absent fields to standard output.

The label's logit is a sum of terms over one, two or three fields. At each change point, a quarter
of the terms are replaced. The seed selects the fields' distributions, the terms and the rows.
"""

import argparse
import sys
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numpy as np
import pandas as pd

ROWS_PER_CHUNK = 10_000
LOGIT_DEVIATION = 2.0
Term = Callable[[list[Any]], Any]


@dataclass(frozen=True)
class Field:
    value_count: int  # 0 for a numeric field.
    is_log_normal: bool
    absent_share: float

    def draw_values(self, random: Any, row_count: int) -> Any:
        """Returns standard normal values, or category indices with a Zipf-like distribution."""
        if self.value_count == 0:
            return random.standard_normal(row_count)
        return ((self.value_count + 1) ** random.random(row_count)).astype(int) - 1

    def format_values(self, random: Any, values: Any) -> Any:
        if self.value_count > 0:
            cells = "v" + pd.Series(values).astype(str)
        else:
            numbers = np.exp(3 + values) if self.is_log_normal else 100 + 15 * values
            cells = pd.Series(numbers).round(2)
        return cells.mask(random.random(len(values)) < self.absent_share)

    def draw_effect(self, random: Any) -> Callable[[Any], Any]:
        """Returns a function of the field's values with a variance of about 1."""
        if self.value_count > 0:
            weights = random.standard_normal(self.value_count)
            return lambda values: weights[values]
        offset = random.standard_normal()
        effects: list[Callable[[Any], Any]] = [
            lambda values: values,
            lambda values: np.sign(values - offset),
            lambda values: np.sqrt(2) * np.sin(2 * values + offset),
        ]
        return effects[int(random.integers(len(effects)))]


def draw_term(random: Any, fields: list[Field]) -> Term:
    order = min(random.choice([1, 2, 3], p=[0.55, 0.35, 0.1]), len(fields))
    # As in real tables, a few fields carry most of the signal.
    shares = 1 / np.arange(2, len(fields) + 2)
    indices = random.choice(len(fields), order, replace=False, p=shares / shares.sum())
    effects = [(index, fields[index].draw_effect(random)) for index in indices]
    sign = random.choice([-1, 1])
    return lambda columns: sign * np.prod([effect(columns[i]) for i, effect in effects], axis=0)


def write_table(options: argparse.Namespace) -> None:
    random = np.random.default_rng(options.seed)
    fields = [
        Field(
            value_count=0 if index % 2 else int(random.choice([2, 5, 12, 50, 1000, 50_000])),
            is_log_normal=random.random() < 0.5,
            absent_share=2 * options.absent_share * random.random(),
        )
        for index in range(options.fields)
    ]
    terms = [draw_term(random, fields) for _ in range(min(2 * options.fields, 60))]
    period = 0
    for begin in range(0, options.rows, ROWS_PER_CHUNK):
        while period < begin * (options.change_points + 1) // options.rows:
            period += 1
            for index in random.choice(len(terms), max(len(terms) // 4, 1), replace=False):
                terms[index] = draw_term(random, fields)
        row_count = min(ROWS_PER_CHUNK, options.rows - begin)
        columns = [field.draw_values(random, row_count) for field in fields]
        logits = LOGIT_DEVIATION / np.sqrt(len(terms)) * sum(term(columns) for term in terms) - 4
        cells = {
            f"f{index}": field.format_values(random, columns[index])
            for index, field in enumerate(fields)
        }
        cells["label"] = (random.random(row_count) < 1 / (1 + np.exp(-logits))).astype(int)
        pd.DataFrame(cells).to_csv(sys.stdout, index=False, header=begin == 0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, required=True)
    parser.add_argument("--fields", type=int, required=True)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--change-points", type=int, default=0)
    parser.add_argument("--absent-share", type=float, default=0, help="mean share of empty cells")
    write_table(parser.parse_args())


if __name__ == "__main__":
    main()
