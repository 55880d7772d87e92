"""The requests of the HTTP interface."""

import itertools
import json
import math
import os
import time
import warnings
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, Self
from urllib.parse import quote

from neurocut.errors import ClusterChangedWarning, NeurocutError
from neurocut.gateway_pool import GatewayPool
from neurocut.hedging import DEFAULT_MAX_HEDGE_SHARE, MAX_HEDGED_ROW_COUNT, HedgePolicy
from neurocut.rows import (
    Row,
    Rows,
    SpellingRule,
    convert_value,
    convert_weights,
    encode_rows,
    iterate_rows,
)
from neurocut.transport import Gateway

DEFAULT_URL = "http://127.0.0.1:8470"
UNKNOWN_FIELD_CACHE_SECONDS = 10
DEFAULT_SCORE_TIMEOUT_MS = 1900
# A gateway answers a batch within 10 seconds and a query within 2. An attempt waits this much
# longer than the gateway's own timeout before it fails over.
NETWORK_MARGIN_SECONDS = 3.0
TRAIN_TIMEOUT_SECONDS = 10.0
QUERY_TIMEOUT_SECONDS = 2.0


@dataclass(frozen=True)
class Reason:
    """`contribution` is the row's logit less the logit of that row without `field`."""

    field: str
    contribution: float


@dataclass(frozen=True)
class Scores:
    """One score and one logit for each row, all at one version.

    Attributes:
        reasons: With `explain`, each row's largest contributions in descending order.
    """

    version: int
    version_age_ms: int
    scores: list[float]
    logits: list[float]
    cluster_id: str = ""
    reasons: list[list[Reason]] | None = None


@dataclass(frozen=True)
class Acknowledgement:
    """Proof that a batch is saved and applied exactly once.

    Attributes:
        is_duplicate: Whether an earlier request or attempt had applied the batch.
        scores: The rows' scores before learning, if they were requested and it is no duplicate.
    """

    sequence: int
    version: int
    applied_version: int
    is_duplicate: bool
    scores: list[float] | None
    cluster_id: str = ""


@dataclass(frozen=True)
class ProducerState:
    """A producer's sequences at `version`. Each list is ascending.

    Attributes:
        ranges: The applied sequences, including those that a rollback has undone.
        rolled_back_ranges: Those that the model lacks because of a rollback.
        possibly_rolled_back_ranges: Those of which the cluster cannot tell.
    """

    version: int
    ranges: list[range]
    rolled_back_ranges: list[range]
    possibly_rolled_back_ranges: list[range]


def encode_json(document: object) -> bytes:
    return json.dumps(document, separators=(",", ":"), allow_nan=False).encode()


def _parse_ranges(items: list[dict[str, int]]) -> list[range]:
    return [range(item["first"], item["last"] + 1) for item in items]


def _parse_reasons(rows: list[list[dict[str, Any]]]) -> list[list[Reason]]:
    return [[Reason(item["field"], float(item["contribution"])) for item in row] for row in rows]


class Client:
    """Sends requests to any of a cluster's gateways. Thread-safe.

    Requests raise NeurocutError. Rows that JSON cannot hold raise TypeError or ValueError.

    Args:
        urls: Gateway URLs, as a sequence or separated by commas. Defaults to NEUROCUT_URL, and
            then to http://127.0.0.1:8470.
        token: A bearer token. Defaults to NEUROCUT_TOKEN.
        ca_file: The cluster's ca.crt. Defaults to NEUROCUT_CA_FILE, and then to the system's
            authorities.
        retry_timeout: Seconds for which a request is repeated after retryable errors. With 0, each
            gateway is tried once.
        max_hedge_share: At most this share of the small scoring requests is also sent to a second
            gateway, when the first one is late. 0 turns that off.
    """

    def __init__(
        self,
        urls: str | Sequence[str] | None = None,
        *,
        token: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        retry_timeout: float = 30.0,
        max_hedge_share: float = DEFAULT_MAX_HEDGE_SHARE,
    ) -> None:
        if urls is None:
            urls = os.environ.get("NEUROCUT_URL") or DEFAULT_URL
        if isinstance(urls, str):
            urls = urls.split(",")
        if not urls:
            raise ValueError("urls must have at least one URL")
        token = (os.environ.get("NEUROCUT_TOKEN", "") if token is None else token).strip()
        ca_file = ca_file or os.environ.get("NEUROCUT_CA_FILE") or None
        self._pool = GatewayPool(
            [Gateway(url.strip(), token, ca_file) for url in urls], HedgePolicy(max_hedge_share)
        )
        self._retry_timeout = retry_timeout
        self._cluster_id = ""
        self._newest_commit = (0, "")  # Its version and its token.
        self._field_query_times: dict[str | None, float] = {}
        self._cached_model: dict[str, Any] | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self.close()

    @property
    def cluster_id(self) -> str:
        """The cluster that answered first, or "" before that.

        Any other cluster refuses this client's batches, sequence queries and `min_version`. Its
        other responses come with a ClusterChangedWarning.
        """
        return self._cluster_id

    def close(self) -> None:
        """Closes the idle connections. A later request opens a new one."""
        self._pool.close()

    def score_rows(
        self,
        rows: Rows,
        *,
        min_version: int = 0,
        timeout_ms: int = DEFAULT_SCORE_TIMEOUT_MS,
        explain: int = 0,
    ) -> Scores:
        """Scores up to 10,000 rows at one version. `timeout_ms` applies to each attempt.

        It raises "invalid_argument" if a row has no value for a required field; see `get_guards`.
        With `explain`, each row gets up to that many reasons, and counts once more for each field.
        """
        copied_rows = list(self.iterate_rows(rows))
        body = encode_rows(copied_rows, self._is_canonical_category, self.get_spelling_rule) | {
            "min_version": min_version,
            "timeout_ms": timeout_ms,
        }
        if explain:
            body["explain"] = convert_value("explain", explain)
        reply = self._send_request(
            "/v1/score",
            encode_json(body),
            timeout_ms / 1000,
            needs_same_cluster=min_version > 0,
            may_hedge=min_version == 0 and len(copied_rows) <= MAX_HEDGED_ROW_COUNT,
        )
        scores, logits = (list(map(float, reply[key])) for key in ("scores", "logits"))
        reasons = _parse_reasons(reply["reasons"]) if explain else None
        return Scores(
            reply["version"], reply["version_age_ms"], scores, logits, reply["cluster_id"], reasons
        )

    def score_in_batches(
        self, rows: Rows, *, batch_rows: int = 1000, explain: int = 0
    ) -> Iterator[Scores]:
        """Scores any number of rows in order. A later batch may use a later version.

        With `explain`, a row counts toward `batch_rows` once more for each field of the model.
        """
        if batch_rows < 1:
            raise ValueError(f"batch_rows must be positive, but is {batch_rows}")
        if explain:
            batch_rows = max(1, batch_rows // (1 + len(self._list_field_names())))
        remaining_rows = self.iterate_rows(rows)
        while batch := list(itertools.islice(remaining_rows, batch_rows)):
            yield self.score_rows(batch, explain=explain)

    def train_batch(
        self,
        producer_id: str,
        sequence: int,
        rows: Rows,
        labels: Iterable[object],
        *,
        weights: Iterable[object] | None = None,
        last_sequence: int | None = None,
        no_rollback_after: int | None = None,
        unless_claimed_by: str | None = None,
        return_scores: bool = False,
        complete: bool = False,
    ) -> Acknowledgement:
        """Applies up to 10,000 rows with labels 0 or 1. Repeating the same call is always safe.

        Each of `weights`, from 0 to 1024, multiplies its row's loss.

        If `sequence` is already applied, it raises "batch_conflict" for other content,
        "batch_content_unknown" if the cluster can no longer compare the content, and
        "batch_rolled_back" if a rollback has undone this content. It raises
        "label_run_exceeded" if the cluster would learn too many unmixed rows of one label,
        unless `complete` declares that the rows are the whole traffic.

        With `last_sequence`, the batch claims every sequence up to that one, and may have no rows.
        If it overlaps another applied batch, it applies nothing and raises one of the first two.
        It also raises "batch_conflict" if a rollback has a version above `no_rollback_after`, or if
        the producer `unless_claimed_by` has one of the sequences.
        """
        body = self._encode_rows(rows) | {
            "producer_id": producer_id,
            "sequence": convert_value("sequence", sequence),
            "labels": [convert_value("labels", label) for label in labels],
            "return_scores": return_scores,
        }
        if weights is not None:
            body["weights"] = convert_weights(weights)
        if complete:
            body["complete"] = True
        if unless_claimed_by is not None:
            body["unless_claimed_by"] = unless_claimed_by
        options = {"last_sequence": last_sequence, "no_rollback_after": no_rollback_after}
        body |= {
            key: convert_value(key, value) for key, value in options.items() if value is not None
        }
        reply = self._send_request(
            "/v1/train", encode_json(body), TRAIN_TIMEOUT_SECONDS, needs_same_cluster=True
        )
        scores = list(map(float, reply["scores"])) if "scores" in reply else None
        return Acknowledgement(
            sequence,
            reply["version"],
            reply["applied_version"],
            reply["duplicate"],
            scores,
            reply["cluster_id"],
        )

    def get_applied_sequences(self, producer_id: str) -> list[range]:
        """Returns ascending ranges that include every batch acknowledged so far."""
        return _parse_ranges(self._query_producer(producer_id)["ranges"])

    def get_producer(self, producer_id: str) -> ProducerState:
        """Returns a state that includes every batch and rollback acknowledged so far."""
        reply = self._query_producer(producer_id)
        ranges, undone, possibly_undone = (
            _parse_ranges(reply[key])
            for key in ("ranges", "rolled_back_ranges", "possibly_rolled_back_ranges")
        )
        return ProducerState(reply["version"], ranges, undone, possibly_undone)

    def _query_producer(self, producer_id: str) -> dict[str, Any]:
        path = "/v1/producers/" + quote(producer_id, safe="")
        return dict(self._send_request(path, needs_same_cluster=True))

    def get_model(self) -> dict[str, Any]:
        """Returns the body of GET /v1/model."""
        model = dict(self._send_request("/v1/model"))
        del model["cluster_id"]
        return model

    def get_guards(self) -> dict[str, Any]:
        """Returns the body of GET /v1/guards: the required fields, and the limits on label runs."""
        guards = dict(self._send_request("/v1/guards"))
        del guards["cluster_id"]
        return guards

    def get_status(self) -> dict[str, Any]:
        """Returns the body of GET /v1/status, which needs the monitor right.

        It fails over from a gateway that has no coordinator or no version.
        """
        for _ in range(len(self._pool)):
            status = dict(self._send_request("/v1/status"))
            if status.get("phase") != "unknown" and status.get("version") is not None:
                break
            self._pool.switch_gateway()
        return status

    def is_ready(self) -> bool:
        """Returns whether some gateway serves scores now. Tries each gateway once."""
        try:
            self._pool.send_request("/v2/health/ready", None, NETWORK_MARGIN_SECONDS, 0)
        except NeurocutError as error:
            if not error.is_retryable:
                raise
            return False
        return True

    def has_similar_field(self, name: str) -> bool:
        """Returns whether a field has this name, apart from letter case and surrounding spaces.

        The fields are cached, and read again for a name that they lack.
        """
        fields = self._list_field_names(name)
        return any(field.strip().casefold() == name.strip().casefold() for field in fields)

    def is_verbatim_field(self, name: str) -> bool:
        """Returns whether the model lists `name` under `features.verbatim`."""
        return name in (self._get_cached_model(name)["features"] or {}).get("verbatim", ())

    def get_spelling_rule(self, name: str) -> SpellingRule | None:
        """Returns the key of the model's `features` under which `name` keeps trailing zeros."""
        features = self._get_cached_model(name)["features"] or {}
        if name in features.get("verbatim", ()):
            return "verbatim"
        return "versions" if name in features.get("versions", ()) else None

    def iterate_rows(self, rows: Rows) -> Iterator[Row]:
        """Returns a copy of each row. A frame's columns are converted for the model's fields."""
        return iterate_rows(
            rows, self.has_similar_field, self.is_verbatim_field, self._is_noncanonical_category
        )

    def _list_field_names(self, name: str | None = None) -> list[str]:
        features = self._get_cached_model(name)["features"]
        return [*features["categorical"], *features["numeric"]] if features else []

    def _is_noncanonical_category(self, name: str) -> bool:
        features = self._get_cached_model(name)["features"] or {}
        return name in features.get("categorical", ()) and not self._is_canonical_category(name)

    def _is_canonical_category(self, name: str) -> bool:
        model = self._get_cached_model(name)
        return bool(model.get("canonical_categories")) and name in model["features"]["categorical"]

    def _get_cached_model(self, name: str | None) -> dict[str, Any]:
        """Reads the model again if it lacks the field `name`, which may have been added since."""
        model, now = self._cached_model, time.monotonic()
        if model is not None:
            features = model["features"]
            if not features or name in features["categorical"] or name in features["numeric"]:
                return model
            if now < self._field_query_times.get(name, -math.inf) + UNKNOWN_FIELD_CACHE_SECONDS:
                return model
        model = self._cached_model = self.get_model()
        self._field_query_times[name] = now
        return model

    def _encode_rows(self, rows: Rows) -> dict[str, object]:
        return encode_rows(
            self.iterate_rows(rows), self._is_canonical_category, self.get_spelling_rule
        )

    def _send_request(
        self,
        path: str,
        body: bytes | None = None,
        gateway_timeout: float = QUERY_TIMEOUT_SECONDS,
        *,
        needs_same_cluster: bool = False,
        may_hedge: bool = False,
    ) -> Any:
        attempt_timeout = gateway_timeout + NETWORK_MARGIN_SECONDS
        required_id = self._cluster_id if needs_same_cluster else ""
        reply = self._pool.send_request(
            path,
            body,
            attempt_timeout,
            self._retry_timeout,
            required_id,
            self._newest_commit[1],
            may_hedge,
        )
        commit_token = reply.pop("commit_token")
        self._cluster_id = self._cluster_id or reply["cluster_id"]
        if reply["cluster_id"] not in ("", self._cluster_id):
            message = f"cluster {reply['cluster_id']!r} answered, and not {self._cluster_id!r}"
            warnings.warn(message, ClusterChangedWarning, stacklevel=3)
        elif (version := commit_token.partition(":")[0]).isdecimal():
            self._newest_commit = max(self._newest_commit, (int(version), commit_token))
        return reply
