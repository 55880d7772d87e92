"""Numbering of training batches."""

from collections.abc import Iterable

from neurocut.client import Acknowledgement, Client, encode_json
from neurocut.errors import NeurocutError
from neurocut.rows import Rows, convert_value, convert_weights, encode_rows

# Resending the batch cannot resolve its outcome after these. Should an earlier attempt still be
# applied, the cluster refuses other content for its sequence.
FINAL_BATCH_CODES = frozenset(
    {
        "invalid_argument",
        "limit_exceeded",
        "batch_conflict",
        "batch_content_unknown",
        "batch_rolled_back",
        "label_run_exceeded",
    }
)


class Producer:
    """Gives the batches of one producer id consecutive sequences. Not thread-safe.

    It starts at the lowest sequence that the cluster has not applied. A process that crashed may
    have left that batch in flight, so after a restart each sequence must get the same rows again.
    """

    def __init__(self, client: Client, producer_id: str) -> None:
        self._client = client
        self._producer_id = producer_id
        ranges = client.get_applied_sequences(producer_id)
        self._next_sequence = ranges[0].stop if ranges and ranges[0].start == 0 else 0
        # The content that may have been applied as _next_sequence.
        self._unconfirmed_content: bytes | None = None
        # The content that a rollback has undone as _next_sequence.
        self._undone_content: bytes | None = None

    @property
    def next_sequence(self) -> int:
        """The sequence of the next batch, and so the number of batches applied before it."""
        return self._next_sequence

    def send_batch(
        self,
        rows: Rows,
        labels: Iterable[object],
        *,
        weights: Iterable[object] | None = None,
        return_scores: bool = False,
        complete: bool = False,
    ) -> Acknowledgement:
        """Applies the next batch. An exception leaves `next_sequence` as it was.

        While an earlier call's outcome is unknown, any other batch raises ValueError. After
        "batch_rolled_back", another batch takes the following sequence. The other errors of
        `Client.train_batch` for an applied sequence mean that this object is out of date.
        """
        row_list = list(self._client.iterate_rows(rows))
        label_list = [convert_value("labels", label) for label in labels]
        weight_list = None if weights is None else convert_weights(weights)
        content = encode_json([encode_rows(row_list), label_list, weight_list])
        previous_content = self._unconfirmed_content
        if previous_content not in (None, content):
            raise ValueError(
                f"sequence {self._next_sequence} may have been applied; send that batch again first"
            )
        if self._undone_content not in (None, content):
            self._undone_content = None
            self._next_sequence += 1
        # Set first, because KeyboardInterrupt leaves the outcome unknown too.
        self._unconfirmed_content = content
        try:
            acknowledgement = self._client.train_batch(
                self._producer_id,
                self._next_sequence,
                row_list,
                label_list,
                weights=weight_list,
                return_scores=return_scores,
                complete=complete,
            )
        except NeurocutError as error:
            if error.code == "batch_rolled_back":
                self._undone_content = content
            if error.code in FINAL_BATCH_CODES:
                self._unconfirmed_content = None
            elif not error.may_be_applied:
                self._unconfirmed_content = previous_content
            raise
        self._unconfirmed_content = self._undone_content = None
        self._next_sequence += 1
        return acknowledgement
