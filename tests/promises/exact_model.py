"""The model of docs/model.md, bit for bit, in plain Python."""

import array
import json
import math
import tomllib
from collections import Counter, defaultdict
from dataclasses import dataclass

from exact_arithmetic import (
    FIXED_SCALE,
    UINT64_MASK,
    apply_adagrad,
    apply_clipped_sgd,
    apply_packed_adagrad,
    clamp_magnitude,
    compute_row_weights,
    compute_sigmoid,
    convert_to_fixed,
    convert_to_float32,
    convert_to_row_count,
    get_float32_bits,
    hash_parameter,
    regulate_threshold,
    round_to_float32,
    update_base_rate,
)
from exact_features import ExactEncoder

# A parameter's digest key is (source, target) for a connection, and otherwise (kind, index).
BIAS, OUTPUT_WEIGHT, OUTPUT_SQUARE_SUM, THRESHOLD, OUTPUT_BIAS = range(0xFFFFFF00, 0xFFFFFF05)
MAX_ERROR = 64.0
MAX_GRADIENT_TERM = 1024.0


@dataclass
class Evaluation:
    activations: dict  # Inputs and active hidden neurons, in layer order.
    active_counts: dict  # By layer, before max_active.
    logit: float
    score: float
    is_over_work_limit: bool


def read_tensors(directory):
    tensors = defaultdict(list)
    for path in sorted(directory.glob("part-*.safetensors")):
        data = path.read_bytes()
        header_end = 8 + int.from_bytes(data[:8], "little")
        for name, tensor in json.loads(data[8:header_end]).items():
            if name != "__metadata__":
                begin, end = (header_end + offset for offset in tensor["data_offsets"])
                type_code = {"U32": "I", "F32": "f"}[tensor["dtype"]]
                tensors[name] += array.array(type_code, data[begin:end])
    return tensors


def multiply_to_fixed(left, right, limit):
    return convert_to_fixed(clamp_magnitude(left * right, limit))


class ExactModel:
    def __init__(self, directory):
        """`directory` is the output of `neurocut export`, which states every setting."""
        settings = tomllib.loads(
            (directory / "model.toml").read_text(),
            parse_float=lambda text: round_to_float32(float(text)),
        )
        self._network = settings["network"]
        self._training = settings["training"]
        self._decay = self._training.get("square_sum_decay", 0)
        self._layer_sizes = self._network["layer_sizes"]
        self._encoder = ExactEncoder(settings["features"], self._layer_sizes[0])
        self._layer_by_neuron = [
            layer for layer, size in enumerate(self._layer_sizes) for _ in range(size)
        ]
        self.applied_rows = self._network.get("applied_rows", 0)
        self._parameters = defaultdict(dict)  # Indexed by the two halves of the digest key.
        self._hashes = {}
        self._digest = 0
        self._load_parameters(read_tensors(directory))
        self._update_offsets()

    def get_digest(self):
        return f"{self._digest & UINT64_MASK:016x}"

    def set_rate(self, name, value, layer=None):
        """Does what `neurocut training set-rates` does, for one rate."""
        if name == "output_bias_rate":
            self._training[name] = round_to_float32(value)
        else:
            self._training["input" if layer == 0 else "hidden"][name] = round_to_float32(value)

    def encode_rows(self, content):
        """Returns one dict from input neuron to nonzero value for each row of `content`."""
        is_raw = content.rows_key == "inputs"
        encoded_rows = []
        for row in content.rows:
            if is_raw:
                pairs = zip(row["indices"], map(round_to_float32, row["values"]), strict=True)
            else:
                pairs = self._encoder.encode_row(row)
            inputs = {}
            for neuron, value in sorted(pairs, key=lambda pair: get_float32_bits(pair[1])):
                inputs[neuron] = round_to_float32(inputs.get(neuron, 0.0) + value)
            encoded_rows.append({neuron: value for neuron, value in inputs.items() if value != 0})
        return encoded_rows

    def evaluate_row(self, inputs):
        # A neuron with a positive offset is active even if no connection reaches it.
        sums = [defaultdict(int, dict.fromkeys(neurons, 0)) for neurons in self._positive_neurons]
        activations, active_counts, layer_activations, visit_count = {}, {}, inputs, 0
        for layer in range(len(self._layer_sizes)):
            if layer > 0:
                layer_activations = {
                    neuron: min(convert_to_float32(excess), self._network["activation_cap"])
                    for neuron, total in sums[layer].items()
                    if (excess := total + self._offsets[neuron]) > 0
                }
                active_counts[layer] = len(layer_activations)
                layer_activations = self._limit_activations(layer, layer_activations)
            activations |= layer_activations
            for source, activation in layer_activations.items():
                visit_count += len(self._parameters[source])
                scaled_activation = activation * FIXED_SCALE
                for target, weight in self._parameters[source].items():
                    sums[self._layer_by_neuron[target]][target] += round(weight * scaled_activation)
        output_weights = self._parameters[OUTPUT_WEIGHT]
        terms = [output_weights[neuron] * value for neuron, value in activations.items()]
        terms.append(self._parameters[OUTPUT_BIAS][0])
        logit = convert_to_float32(sum(map(convert_to_fixed, terms)))
        is_over_work_limit = visit_count > self._network["max_visits_per_row"]
        return Evaluation(
            activations, active_counts, logit, compute_sigmoid(logit), is_over_work_limit
        )

    def compute_float64_score(self, inputs):
        """Evaluates every neuron, without fixed point or float32 rounding."""
        sums = defaultdict(float)
        logit = self._parameters[OUTPUT_BIAS][0]
        for layer, size in enumerate(self._layer_sizes):
            activations = inputs
            if layer > 0:
                begin = sum(self._layer_sizes[:layer])
                biases, threshold = self._parameters[BIAS], self._parameters[THRESHOLD][layer]
                activations = {
                    neuron: min(excess, self._network["activation_cap"])
                    for neuron in range(begin, begin + size)
                    if (excess := sums[neuron] + biases[neuron] - threshold) > 0
                }
                activations = self._limit_activations(layer, activations)
            for neuron, activation in activations.items():
                logit += self._parameters[OUTPUT_WEIGHT][neuron] * activation
                for target, weight in self._parameters[neuron].items():
                    sums[target] += weight * activation
        return 1 / (1 + math.exp(-logit))

    def apply_step(self, evaluations, labels, weights=None):
        """`evaluations` are those of the step's rows at the current version."""
        gradients, active_counts = Counter(), Counter()
        weights = weights or [1] * len(labels)
        for evaluation, label, weight in zip(evaluations, labels, weights, strict=True):
            self._add_gradients(evaluation, label, weight, gradients)
            active_counts.update(evaluation.active_counts)
        self._update_output_bias(gradients.pop((OUTPUT_BIAS, 0), 0), labels, weights)
        for key, gradient in gradients.items():
            self._apply_gradient(key, gradient)
        row_weights = self._compute_row_weights(evaluations)
        for layer in range(1, len(self._layer_sizes)):
            if (target_active := self._get_layer_setting("target_active", layer)) > 0:
                old_value = self._parameters[THRESHOLD][layer]
                self._set_parameter(
                    (THRESHOLD, layer),
                    regulate_threshold(
                        old_value,
                        active_counts[layer],
                        len(labels),
                        row_weights,
                        target_active,
                        self._training.get("relative_regulation", False),
                    ),
                )
        self.applied_rows += len(labels)
        self._update_offsets()

    def _limit_activations(self, layer, activations):
        limits = self._training["hidden"].get("max_active", 0)
        max_active = limits[layer - 1] if isinstance(limits, list) else limits
        if max_active == 0 or len(activations) <= max_active:
            return activations
        return dict(sorted(activations.items(), key=lambda item: (-item[1], item[0]))[:max_active])

    def _compute_row_weights(self, evaluations):
        input_masses = [
            sum(
                convert_to_fixed(abs(value))
                for neuron, value in evaluation.activations.items()
                if self._layer_by_neuron[neuron] == 0
            )
            for evaluation in evaluations
        ]
        return compute_row_weights(input_masses, self._network["inputs_per_row"])

    def _add_gradients(self, evaluation, label, weight, gradients):
        output_error = round_to_float32(evaluation.score - label)
        gradients[OUTPUT_BIAS, 0] += convert_to_fixed(round_to_float32(output_error * weight))
        if self._training.get("base_rate_bias") and self._training["output_bias_rate"] > 0:
            scale = min(max(self._parameters[OUTPUT_BIAS][1] / 64, 2**-12), 1)
            output_error = round_to_float32(output_error * scale)
        output_error = round_to_float32(output_error * weight)
        errors = {}
        for neuron, activation in reversed(evaluation.activations.items()):
            edges = [((OUTPUT_WEIGHT, neuron), output_error)]
            targets = self._parameters[neuron]
            edges += [((neuron, target), errors[target]) for target in targets if target in errors]
            error_sum = 0
            for key, error in edges:
                gradients[key] += multiply_to_fixed(error, activation, MAX_GRADIENT_TERM)
                error_sum += multiply_to_fixed(error, self._get_parameter(key), MAX_ERROR)
            is_hidden = self._layer_by_neuron[neuron] > 0
            if is_hidden and activation < self._network["activation_cap"]:
                errors[neuron] = clamp_magnitude(convert_to_float32(error_sum), MAX_ERROR)
                gradients[BIAS, neuron] += convert_to_fixed(errors[neuron])

    def _update_output_bias(self, gradient, labels, weights):
        bias, square_sum = self._parameters[OUTPUT_BIAS][0], self._parameters[OUTPUT_BIAS][1]
        rate = self._training["output_bias_rate"]
        if not self._training.get("base_rate_bias"):
            bias, square_sum = apply_adagrad(bias, square_sum, gradient, rate, decay=0)
        elif (row_count := convert_to_row_count(weights)) > 0 and rate > 0:
            base_rate = compute_sigmoid(bias)
            gradient = sum(
                convert_to_fixed(round_to_float32(round_to_float32(base_rate - label) * weight))
                for label, weight in zip(labels, weights, strict=True)
            )
            bias, square_sum = update_base_rate(bias, square_sum, gradient, row_count)
        self._set_parameter((OUTPUT_BIAS, 0), bias)
        self._set_parameter((OUTPUT_BIAS, 1), square_sum)

    def _apply_gradient(self, key, gradient):
        kind, neuron = key
        is_last_layer = self._layer_by_neuron[neuron] == len(self._layer_sizes) - 1
        if kind == OUTPUT_WEIGHT:
            rate = self._get_setting("output_rate", neuron)
            square_sum = self._parameters[OUTPUT_SQUARE_SUM][neuron]
            value, square_sum = apply_adagrad(
                self._get_parameter(key), square_sum, gradient, rate, self._decay
            )
            self._set_parameter(key, value)
            self._set_parameter((OUTPUT_SQUARE_SUM, neuron), square_sum)
        elif kind != BIAS and is_last_layer and self._training.get("dense_adagrad"):
            rate = self._get_setting("connection_rate", neuron)
            weight = apply_packed_adagrad(self._get_parameter(key), gradient, rate, self._decay)
            self._set_parameter(key, weight)
        else:
            rate = self._get_setting("bias_rate" if kind == BIAS else "connection_rate", neuron)
            clip = self._get_setting("clip", neuron)
            value = apply_clipped_sgd(self._get_parameter(key), gradient, rate, clip)
            if kind == BIAS and self._get_setting("target_active", neuron) > 0:
                value = min(value, 0.0)
            self._set_parameter(key, value)

    def _get_layer_setting(self, name, layer):
        setting = self._training["hidden" if layer else "input"][name]
        return setting[layer - 1] if isinstance(setting, list) else setting

    def _get_setting(self, name, neuron):
        return self._get_layer_setting(name, self._layer_by_neuron[neuron])

    def _get_parameter(self, key):
        return self._parameters[key[0]][key[1]]

    def _set_parameter(self, key, value):
        self._parameters[key[0]][key[1]] = value
        new_hash = hash_parameter(key, value)
        self._digest += new_hash - self._hashes.get(key, 0)
        self._hashes[key] = new_hash

    def _load_parameters(self, tensors):
        keys = zip(tensors["connection_source"], tensors["connection_target"], strict=True)
        for key, weight in zip(keys, tensors["connection_weight"], strict=True):
            self._set_parameter(key, weight)
        for kind, name in [
            (BIAS, "neuron_bias"),
            (OUTPUT_WEIGHT, "neuron_output_weight"),
            (OUTPUT_SQUARE_SUM, "neuron_output_square_sum"),
        ]:
            for neuron, value in zip(tensors["neuron_id"], tensors[name], strict=True):
                self._set_parameter((kind, neuron), value)
        for layer, threshold in enumerate(self._network["thresholds"]):
            self._set_parameter((THRESHOLD, layer), threshold)
        self._set_parameter((OUTPUT_BIAS, 0), self._network["output_bias"])
        self._set_parameter((OUTPUT_BIAS, 1), self._network["output_bias_square_sum"])

    def _update_offsets(self):
        """Caches each hidden neuron's bias minus its threshold, in fixed point."""
        self._offsets = {}
        self._positive_neurons = [[] for _ in self._layer_sizes]
        biases, thresholds = self._parameters[BIAS], self._parameters[THRESHOLD]
        for neuron in range(self._layer_sizes[0], len(self._layer_by_neuron)):
            layer = self._layer_by_neuron[neuron]
            offset = convert_to_fixed(biases[neuron]) - convert_to_fixed(thresholds[layer])
            self._offsets[neuron] = offset
            if offset > 0:
                self._positive_neurons[layer].append(neuron)
