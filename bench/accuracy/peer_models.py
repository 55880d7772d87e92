"""Score-before-learn predictions of Vowpal Wabbit and LightGBM for a table."""

from dataclasses import dataclass
from typing import Any

import lightgbm
import numpy as np
import pandas as pd
import vowpalwabbit

QUANTILE_BUCKET_COUNT = 16
REFIT_COUNT = 10


@dataclass(frozen=True)
class Table:
    categorical: list[Any]  # Columns of category indices, with -1 for an absent value.
    numeric: list[Any]  # Columns of floats, with NaN for an absent value.
    labels: Any


def read_table(path: str, label: str, features: dict[str, Any]) -> Table:
    """Reads the fields of a model's [features]. A timestamp becomes its hour and its weekday."""
    frame = pd.read_csv(path, dtype=dict.fromkeys(features["categorical"], "category"))
    categorical = [frame[name] for name in features["categorical"]]
    for name in features.get("timestamps", []):
        times = pd.to_datetime(frame[name], unit="s" if frame[name].dtype.kind in "if" else None)
        categorical += [times.dt.hour, times.dt.weekday]
    return Table(
        [pd.factorize(column)[0].astype(np.int32) for column in categorical],
        [frame[name].to_numpy(float) for name in features["numeric"]],
        frame[label].to_numpy(int),
    )


def predict_with_vowpal_wabbit(table: Table, delay_rows: int, options: str) -> Any:
    """Scores each block of `delay_rows` rows, and then learns from its rows one at a time.

    A numeric field gives two features: its quantile bucket, and its rank scaled to [-1, 1].
    """
    ranks = [pd.Series(column).rank(pct=True).to_numpy() for column in table.numeric]
    buckets = [np.nan_to_num(rank * QUANTILE_BUCKET_COUNT, nan=-1).astype(int) for rank in ranks]
    keys = np.column_stack(table.categorical + buckets)
    values = 2 * np.array(ranks).reshape(len(ranks), len(keys)).T - 1
    workspace = vowpalwabbit.Workspace(
        f"--quiet --loss_function logistic --link logistic -b 24 {options}"
    )
    scores = np.empty(len(keys))
    for begin in range(0, len(keys), delay_rows):
        block = slice(begin, begin + delay_rows)
        lines = [
            "|f "
            + "".join(f"c{index}={key} " for index, key in enumerate(row_keys) if key >= 0)
            + "".join(f"n{index}:{value:.4f} " for index, value in enumerate(row_values) if value)
            for row_keys, row_values in zip(
                keys[block].tolist(), np.nan_to_num(values[block]).tolist(), strict=True
            )
        ]
        scores[block] = [workspace.predict(line) for line in lines]
        for line, label in zip(lines, table.labels[block], strict=True):
            workspace.learn(f"{2 * label - 1} {line}")
    workspace.finish()
    return scores


def predict_with_lightgbm(table: Table) -> Any:
    """Scores each tenth of the second half with trees that are fitted on all earlier rows.

    A tenth of those rows selects the number of trees. The first half's scores are NaN.
    """
    matrix = np.column_stack(table.categorical + table.numeric).astype(np.float32)
    row_count = len(matrix)
    scores = np.full(row_count, np.nan)
    bounds = np.linspace(row_count // 2, row_count, REFIT_COUNT + 1).astype(int)
    for index in range(REFIT_COUNT):
        begin, end = bounds[index : index + 2]
        rows = lightgbm.Dataset(
            matrix[:begin],
            table.labels[:begin],
            categorical_feature=list(range(len(table.categorical))),
            params={"verbose": -1},
        )
        is_validation = np.arange(begin) % 10 == 0
        booster = lightgbm.train(
            {"objective": "binary", "lambda_l2": 1, "num_threads": 1, "verbose": -1},
            rows.subset(np.flatnonzero(~is_validation)),
            num_boost_round=500,
            valid_sets=[rows.subset(np.flatnonzero(is_validation))],
            callbacks=[lightgbm.early_stopping(20, verbose=False)],
        )
        scores[begin:end] = booster.predict(matrix[begin:end], num_threads=1)
    return scores
