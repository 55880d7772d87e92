"""Replays rows on a running cluster as `neurocut evaluate` does offline (docs/evaluate.md)."""

from typing import Any

import numpy as np
import pandas as pd

from harness.gateway import Gateway


def list_default_steps(row_count: int, max_step_rows: int) -> list[range]:
    """The steps of `neurocut train`: a sixteenth of the earlier rows, and at least 100."""
    steps, start = [], 0
    while start < row_count:
        stop = min(row_count, start + min(max(start // 16, 100), max_step_rows))
        steps.append(range(start, stop))
        start = stop
    return steps


def serve_with_delay(
    gateway: Gateway, fields: pd.DataFrame, events: pd.DataFrame, steps: list[range], delay: int
) -> pd.Series:
    """Learns all steps, and returns the served scores: NaN for a row that gets 400.

    `events` has each row's `label`, `time` and optional `weight`. Times and `delay` are in seconds.
    """
    rows: list[dict[str, Any]] = fields.to_dict("records")
    rows = [{name: value for name, value in row.items() if pd.notna(value)} for row in rows]
    times, scores = events["time"].to_numpy(), []

    def score_range(start: int, stop: int) -> list[float]:
        if stop - start <= 10_000:
            body = {"transactions": rows[start:stop], "timeout_ms": 10_000}
            response = gateway.send_until_decided("/v1/score", body)
            if response.status_code == 200:
                return response.body["scores"]
            assert "the required field" in response.text, response
            if stop - start == 1:
                return [np.nan]
        middle = (start + stop) // 2
        return score_range(start, middle) + score_range(middle, stop)

    for sequence, step in enumerate(steps):
        stop = int(np.searchsorted(times, times[step.stop - 1] + delay, side="right"))
        if stop > len(scores):
            scores += score_range(len(scores), stop)
        batch: dict[str, Any] = {"producer_id": "ledger", "sequence": sequence}
        batch["transactions"] = rows[step.start : step.stop]
        batch["labels"] = events["label"][step.start : step.stop].tolist()
        if "weight" in events:
            batch["weights"] = events["weight"][step.start : step.stop].tolist()
        gateway.train_batch(batch)
    return pd.Series(scores, dtype=np.float32)
