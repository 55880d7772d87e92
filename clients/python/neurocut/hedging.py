"""Sends a late score to a second gateway. src/tools/client/score_hedger.h has the same policy."""

import queue
import threading
from collections.abc import Callable
from typing import Any

DEFAULT_MAX_HEDGE_SHARE = 0.1
MAX_CREDIT = 20.0
# A larger request is bulk scoring, whose latency depends on its size.
MAX_HEDGED_ROW_COUNT = 64
# On a cluster that answers sooner, a hedge could only add load.
MIN_DELAY_SECONDS = 0.01
# The delay leaves the rest of the budget for a gateway that stalls.
USUAL_BUDGET_SHARE = 0.7
DELAY_STEP_SIZE = 0.02


class HedgePolicy:
    """The delay before a hedge, and the budget of hedges. A lost update of either does no harm."""

    def __init__(self, max_share: float) -> None:
        if not 0 <= max_share <= 1:
            raise ValueError(f"max_hedge_share must be from 0 to 1, but is {max_share}")
        self._max_share = max_share
        self._credit = MAX_CREDIT if max_share else 0.0
        self._delay_seconds = 0.0

    @property
    def delay_seconds(self) -> float:
        return max(self._delay_seconds, MIN_DELAY_SECONDS)

    def observe_latency(self, seconds: float) -> None:
        """Counts a scored request, and moves the delay toward a high quantile of the latencies."""
        self._credit = min(self._credit + self._max_share, MAX_CREDIT)
        delay_seconds = self._delay_seconds or seconds
        change = (seconds > delay_seconds) - USUAL_BUDGET_SHARE * self._max_share
        self._delay_seconds = max(delay_seconds * (1 + DELAY_STEP_SIZE * change), MIN_DELAY_SECONDS)

    def take_credit(self) -> bool:
        """Returns whether the budget allows one more hedge, and then counts it."""
        if self._credit < 1:
            return False
        self._credit -= 1
        return True


def race_attempts(
    finish_first_attempt: Callable[[], Any], send_hedge: Callable[[], Any]
) -> tuple[Any, bool]:
    """Returns the earlier result, and whether it is the hedge's. Ignores an error of the hedge.

    The slower attempt ends on its own thread, so that its connection can be used again.
    """
    outcomes: queue.SimpleQueue[tuple[Any, bool] | Exception] = queue.SimpleQueue()

    def run_attempt(attempt: Callable[[], Any], is_hedge: bool) -> None:
        try:
            outcomes.put((attempt(), is_hedge))
        except Exception as error:
            if not is_hedge:
                outcomes.put(error)

    try:
        threading.Thread(target=run_attempt, args=(send_hedge, True), daemon=True).start()
        threading.Thread(
            target=run_attempt, args=(finish_first_attempt, False), daemon=True
        ).start()
    except RuntimeError:  # The interpreter is exiting, or the process may have no more threads.
        return finish_first_attempt(), False
    outcome = outcomes.get()
    if isinstance(outcome, Exception):
        raise outcome
    return outcome
