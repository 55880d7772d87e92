"""Client for the gateways of a neurocut cluster."""

from neurocut.client import Acknowledgement, Client, ProducerState, Reason, Scores
from neurocut.errors import ClusterChangedWarning, NeurocutError
from neurocut.producer import Producer
from neurocut.rows import Rows, SparseRow

__all__ = [
    "Acknowledgement",
    "Client",
    "ClusterChangedWarning",
    "NeurocutError",
    "Producer",
    "ProducerState",
    "Reason",
    "Rows",
    "Scores",
    "SparseRow",
]
