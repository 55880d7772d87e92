"""The model of docs/model.md in float32 PyTorch, for networks whose hidden layers are regulated.

It visits only the connections of active neurons, and backpropagates explicitly through those that
join two active neurons. It has no work limit, versions or digest, and omits the overflow clamps.
"""

from dataclasses import dataclass
from typing import NamedTuple

import torch
from torch import Tensor

BUCKETS_PER_ROW = 8192
REGULATION_RATE = 0.1
FULL_REGULATION_ROW_COUNT = 2000


def select_elements(values: Tensor, indices: Tensor) -> Tensor:
    """Returns values[indices] without widening int32 indices."""
    return values.index_select(0, indices)


class Parameters:
    """Values with a dense gradient that is 0 between steps. Updates touch only listed indices."""

    def __init__(self, values: Tensor, square_sums: Tensor | None = None) -> None:
        self.values = values
        self.square_sums = square_sums
        self.gradients = torch.zeros_like(values)

    def sum_gradients(self, indices: Tensor, terms: Tensor) -> Tensor:
        """Returns the total for each element of `indices`, which may repeat."""
        totals = select_elements(self.gradients.scatter_add_(0, indices, terms), indices)
        self.gradients.index_fill_(0, indices, 0)
        return totals

    def apply_sgd(
        self, indices: Tensor, terms: Tensor, rate: float, clip: float, upper_bound: float
    ) -> None:
        changes = self.sum_gradients(indices, terms).mul_(rate).clamp_(-clip, clip)
        values = select_elements(self.values, indices).sub_(changes).clamp_(max=upper_bound)
        self.values.scatter_(0, indices, values)

    def apply_adagrad(self, indices: Tensor, terms: Tensor, rate: float) -> None:
        assert self.square_sums is not None
        gradients = self.sum_gradients(indices, terms)
        square_sums = select_elements(self.square_sums, indices).addcmul_(gradients, gradients)
        self.square_sums.scatter_(0, indices, square_sums)
        divisors = square_sums.add_(1).sqrt_()
        values = select_elements(self.values, indices).addcdiv_(gradients, divisors, value=-rate)
        self.values.scatter_(0, indices, values)


class Matrix(NamedTuple):
    """The connections into a layer, as compressed sparse rows by source neuron."""

    offsets: Tensor
    columns: Tensor
    weights: Parameters


@dataclass
class Layer:
    begin: int
    end: int
    threshold: float
    target_active: float
    connection_rate: float
    bias_rate: float
    clip: float
    output_rate: float


class Activations(NamedTuple):
    rows: Tensor
    neurons: Tensor
    values: Tensor


class Edges(NamedTuple):
    """The connections into a layer that carry a gradient."""

    indices: Tensor  # Into the layer's matrix.
    sources: Tensor  # Into the activations of all layers.
    targets: Tensor  # Into the activations of this layer.


class LayerGradients(NamedTuple):
    neurons: Tensor
    output_terms: Tensor
    bias_terms: Tensor = torch.empty(0)
    connections: Tensor = torch.empty(0)
    connection_terms: Tensor = torch.empty(0)


class Gradients(NamedTuple):
    logits: Tensor
    output_errors: Tensor
    layers: list[LayerGradients]


@dataclass
class Model:
    layers: list[Layer]
    matrices: list[Matrix]  # Element i belongs to layer i + 1.
    biases: Parameters
    output_weights: Parameters
    output_bias: Parameters
    output_bias_rate: float
    activation_cap: float

    def compute_gradients(
        self, inputs: Activations, labels: Tensor, uses_filter: bool
    ) -> Gradients:
        """Changes nothing, so that several threads may call it."""
        active = inputs
        traces = []
        for layer, matrix in zip(self.layers[1:], self.matrices, strict=True):
            added, edges = self._activate_layer(layer, matrix, active, len(labels), uses_filter)
            positions = slice(len(active.rows), len(active.rows) + len(added.rows))
            traces.append((matrix, positions, edges))
            active = Activations(*map(torch.cat, zip(active, added, strict=True)))

        output_weights = select_elements(self.output_weights.values, active.neurons)
        logits = self.output_bias.values.repeat(len(labels))
        logits.index_add_(0, active.rows, output_weights * active.values)
        output_errors = logits.sigmoid() - labels
        row_errors = select_elements(output_errors, active.rows)
        output_terms = row_errors * active.values
        errors = row_errors * output_weights
        neurons = active.neurons.long()
        layers = []
        for matrix, positions, edges in reversed(traces):
            layer_errors = errors[positions] * (active.values[positions] < self.activation_cap)
            edge_errors = select_elements(layer_errors, edges.targets)
            weights = select_elements(matrix.weights.values, edges.indices)
            errors.index_add_(0, edges.sources, edge_errors * weights)
            layers.append(
                LayerGradients(
                    neurons[positions],
                    output_terms[positions],
                    layer_errors,
                    edges.indices.long(),
                    edge_errors * select_elements(active.values, edges.sources),
                )
            )
        input_count = len(inputs.rows)
        layers.append(LayerGradients(neurons[:input_count], output_terms[:input_count]))
        return Gradients(logits, output_errors, layers[::-1])

    def update_layer(self, layer_index: int, chunks: list[Gradients]) -> None:
        """Applies a step to one layer. Different layers may be updated concurrently."""
        layer = self.layers[layer_index]
        fields = zip(*(chunk.layers[layer_index] for chunk in chunks), strict=True)
        terms = LayerGradients(*map(torch.cat, fields))
        errors = torch.cat([chunk.output_errors for chunk in chunks])
        self.output_weights.apply_adagrad(terms.neurons, terms.output_terms, layer.output_rate)
        if layer_index == 0:
            gradient = errors.sum(0, keepdim=True)
            self.output_bias.apply_adagrad(torch.tensor([0]), gradient, self.output_bias_rate)
            return
        self.biases.apply_sgd(terms.neurons, terms.bias_terms, layer.bias_rate, layer.clip, 0)
        self.matrices[layer_index - 1].weights.apply_sgd(
            terms.connections, terms.connection_terms, layer.connection_rate, layer.clip, torch.inf
        )
        excess = min(1, len(terms.neurons) / len(errors) / layer.target_active - 1)
        rate = REGULATION_RATE * min(1, len(errors) / FULL_REGULATION_ROW_COUNT)
        layer.threshold = max(0, layer.threshold + rate * excess)

    def _activate_layer(
        self, layer: Layer, matrix: Matrix, active: Activations, row_count: int, uses_filter: bool
    ) -> tuple[Activations, Edges]:
        ends = select_elements(matrix.offsets, active.neurons + 1)
        counts = ends - select_elements(matrix.offsets, active.neurons)
        sources = torch.repeat_interleave(counts)
        indices = select_elements(ends - counts.cumsum(0, dtype=torch.int32), sources)
        indices += torch.arange(len(indices), dtype=torch.int32)
        columns = select_elements(matrix.columns, indices)
        terms = select_elements(matrix.weights.values, indices).mul_(
            select_elements(active.values, sources)
        )
        rows = select_elements(active.rows, sources)

        if uses_filter:
            # The engine's method: a bucket's positive terms bound the sum of each of its targets.
            buckets = (columns & (BUCKETS_PER_ROW - 1)).add_(rows, alpha=BUCKETS_PER_ROW).long()
            bounds = torch.zeros(row_count * BUCKETS_PER_ROW).scatter_add_(0, buckets, terms.relu())
            selected = (select_elements(bounds, buckets) > layer.threshold).nonzero().squeeze(1)
            sources, indices, columns, terms, rows = (
                select_elements(values, selected)
                for values in (sources, indices, columns, terms, rows)
            )

        keys, targets = (rows.long() << 32 | columns).unique(return_inverse=True)
        neurons = keys.int() + layer.begin
        sums = torch.zeros(len(keys)).scatter_add_(0, targets, terms)
        sums += select_elements(self.biases.values, neurons) - layer.threshold
        is_active = sums > 0
        positions = is_active.nonzero().squeeze(1)
        added = Activations(
            (select_elements(keys, positions) >> 32).int(),
            select_elements(neurons, positions),
            select_elements(sums, positions).clamp_(max=self.activation_cap),
        )
        visits = (
            select_elements(is_active & (sums < self.activation_cap), targets).nonzero().squeeze(1)
        )
        ranks = select_elements(is_active.cumsum(0), select_elements(targets, visits)) - 1
        return added, Edges(
            select_elements(indices, visits), select_elements(sources, visits), ranks
        )
