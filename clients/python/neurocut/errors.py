"""The error that requests raise, and their warning."""

RETRYABLE_CODES = frozenset(
    {"overloaded", "stale_version", "unavailable", "outcome_unknown", "request_timeout"}
)


class ClusterChangedWarning(RuntimeWarning):
    """A response came from another cluster than the client's first, so its version is unrelated."""


class NeurocutError(Exception):
    """A gateway refused the request, or none answered it within `retry_timeout`.

    Attributes:
        code: The HTTP interface's error code, such as "invalid_argument". A connection failure is
            "unavailable", and a refusal by another cluster is "cluster_changed".
        message: The cause.
        may_be_applied: For a batch, whether one of the attempts may have been applied, or may still
            be. If so, that sequence must only ever be sent with the same content.
        reason: "training_paused" if the code is "unavailable" because of a pause, or else None.
    """

    def __init__(
        self, code: str, message: str, may_be_applied: bool = False, reason: str | None = None
    ) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message
        self.may_be_applied = may_be_applied
        self.reason = reason

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"

    @property
    def is_retryable(self) -> bool:
        """Whether the same request may succeed later."""
        return self.code in RETRYABLE_CODES
