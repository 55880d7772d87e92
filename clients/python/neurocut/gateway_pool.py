"""Retries, failover and hedges between gateways."""

import random
import time
from collections.abc import Sequence
from typing import Any

from neurocut.errors import NeurocutError
from neurocut.hedging import HedgePolicy, race_attempts
from neurocut.sockets import wait_until_readable
from neurocut.transport import Gateway

INITIAL_BACKOFF_SECONDS = 0.02
MAX_BACKOFF_SECONDS = 1.0


class GatewayPool:
    """Uses one gateway until it fails, refuses, or is slower than a hedge. Thread-safe."""

    def __init__(self, gateways: Sequence[Gateway], hedge_policy: HedgePolicy) -> None:
        self._gateways = gateways
        self._hedge_policy = hedge_policy
        self._last_cluster_id: str | None = None  # Of the last response.
        # A random start spreads many clients over the gateways.
        self._index = random.SystemRandom().randrange(len(gateways))

    def send_request(
        self,
        path: str,
        body: bytes | None,
        attempt_timeout: float,
        retry_timeout: float,
        cluster_id: str = "",
        commit_token: str = "",
        may_hedge: bool = False,
    ) -> Any:
        """Tries every gateway at least once, and starts no later round after `retry_timeout`.

        `may_hedge` is for a request that changes nothing and has no `cluster_id`.
        """
        deadline = time.monotonic() + retry_timeout
        backoff_seconds = INITIAL_BACKOFF_SECONDS
        may_be_applied = False
        index = self._index
        while True:
            for remaining_count in reversed(range(len(self._gateways))):
                try:
                    if may_hedge and len(self._gateways) > 1 and self._last_cluster_id is not None:
                        reply = self._send_with_hedge(
                            index, path, body, attempt_timeout, commit_token
                        )
                    else:
                        reply = self._gateways[index].send_request(
                            path, body, attempt_timeout, cluster_id, commit_token
                        )
                    self._last_cluster_id = reply["cluster_id"]
                    return reply
                except NeurocutError as error:
                    may_be_applied = error.may_be_applied = may_be_applied or error.may_be_applied
                    if not error.is_retryable:
                        raise
                    index = self._index = (index + 1) % len(self._gateways)
                    if remaining_count == 0 and time.monotonic() >= deadline:
                        raise
            time.sleep(backoff_seconds * random.SystemRandom().uniform(0.5, 1))
            backoff_seconds = min(2 * backoff_seconds, MAX_BACKOFF_SECONDS)

    def _send_with_hedge(
        self, index: int, path: str, body: bytes | None, timeout: float, commit_token: str
    ) -> Any:
        policy, gateway = self._hedge_policy, self._gateways[index]
        attempt = gateway.start_attempt(path, body, timeout, "", commit_token)
        start_time = time.monotonic()
        delay_seconds = min(policy.delay_seconds, timeout)
        if wait_until_readable(attempt.connection.sock, delay_seconds) or not policy.take_credit():
            reply = gateway.finish_attempt(attempt)
        else:
            hedge_index = (index + random.SystemRandom().randrange(1, len(self))) % len(self)
            # A URL that belongs to another cluster must not win a race.
            cluster_id = self._last_cluster_id or ""
            reply, is_hedge = race_attempts(
                lambda: gateway.finish_attempt(attempt),
                lambda: self._gateways[hedge_index].send_request(
                    path, body, timeout, cluster_id, commit_token
                ),
            )
            if is_hedge:
                self._index = hedge_index
        policy.observe_latency(time.monotonic() - start_time)
        return reply

    def __len__(self) -> int:
        return len(self._gateways)

    def switch_gateway(self) -> None:
        self._index = (self._index + 1) % len(self._gateways)

    def close(self) -> None:
        for gateway in self._gateways:
            gateway.close()
