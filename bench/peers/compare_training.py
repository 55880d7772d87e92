"""Repeats the engine's training steps in PyTorch, checks the logits, and compares the times."""

import argparse
import itertools
import json
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import IO, Any, NamedTuple

import torch
from torch import Tensor
from torch_model import Activations, Gradients, Layer, Matrix, Model, Parameters

STEP_COUNT = 8
WARMUP_STEP_COUNT = 3
CHUNK_ROW_COUNTS = (8, 16, 32, 125, 1000)
TRIAL_ROWS_PER_THREAD = 1000
# Rounding decides whether a neuron at its threshold gets a gradient, so the two models diverge.
MEAN_LOGIT_TOLERANCE = 5e-5


class Step(NamedTuple):
    offsets: list[int]  # Of each row's inputs.
    inputs: Activations
    labels: Tensor
    engine_logits: Tensor
    engine_seconds: float


class Configuration(NamedTuple):
    uses_filter: bool
    chunk_row_count: int
    caller_count: int
    threads_per_operator: int

    def create_executor(self) -> ThreadPoolExecutor:
        return ThreadPoolExecutor(
            self.caller_count,
            initializer=torch.set_num_threads,
            initargs=(self.threads_per_operator,),
        )


def read_tensor(stream: IO[bytes], dtype: Any, *shape: int) -> Tensor:
    tensor = torch.empty(shape, dtype=dtype)
    if stream.readinto(tensor.numpy()) != tensor.nbytes:  # type: ignore[attr-defined]
        sys.exit(f"the output of record_training ends within an array of shape {shape}")
    return tensor


def read_step(stream: IO[bytes], row_count: int, engine_seconds: float) -> Step:
    lengths = read_tensor(stream, torch.int32, row_count)
    offsets = [0, *lengths.cumsum(0).tolist()]
    neurons, values = read_tensor(stream, torch.int32, offsets[-1], 2).T.contiguous()
    inputs = Activations(torch.repeat_interleave(lengths), neurons, values.view(torch.float32))
    labels = read_tensor(stream, torch.uint8, row_count)
    logits = read_tensor(stream, torch.float32, row_count)
    return Step(offsets, inputs, labels, logits, engine_seconds)


def read_recording(stream: IO[bytes]) -> tuple[Model, list[Step]]:
    """Reads the format that record_training.cc describes."""
    header = json.loads(stream.readline() or sys.exit("record_training wrote no output"))
    layers = [Layer(**fields) for fields in header["layers"]]
    if not all(layer.target_active > 0 for layer in layers[1:]):
        sys.exit("every hidden layer of the model must set target_active")
    steps = [read_step(stream, header["rows_per_step"], value) for value in header["step_seconds"]]
    neurons = read_tensor(stream, torch.float32, layers[-1].end, 3)
    biases, output_weights, square_sums = neurons.T.contiguous()
    arrays = []
    for layer in layers[1:]:
        offsets = read_tensor(stream, torch.int32, layer.begin + 1)
        columns = read_tensor(stream, torch.int32, int(offsets[-1]))
        weights = read_tensor(stream, torch.float32, len(columns))
        arrays.append((offsets, columns, weights))
    model = Model(
        layers,
        [Matrix(offsets, columns, Parameters(weights)) for offsets, columns, weights in arrays],
        Parameters(biases),
        Parameters(output_weights, square_sums),
        Parameters(*torch.tensor(header["output_bias"]).split(1)),
        header["output_bias_rate"],
        header["activation_cap"],
    )
    return model, steps


def compute_chunks(
    model: Model,
    step: Step,
    row_count: int,
    configuration: Configuration,
    executor: ThreadPoolExecutor,
) -> list[Gradients]:
    """Computes the gradients of the first `row_count` rows of `step`."""

    def compute_chunk(begin: int) -> Gradients:
        end = min(begin + configuration.chunk_row_count, row_count)
        positions = slice(step.offsets[begin], step.offsets[end])
        rows, neurons, values = (field[positions] for field in step.inputs)
        inputs = Activations(rows - begin, neurons, values)
        return model.compute_gradients(inputs, step.labels[begin:end], configuration.uses_filter)

    return list(executor.map(compute_chunk, range(0, row_count, configuration.chunk_row_count)))


def find_best_configuration(model: Model, step: Step, thread_count: int) -> Configuration:
    row_count = min(len(step.labels), TRIAL_ROWS_PER_THREAD * thread_count)
    print(f"\nTrials on {thread_count} threads, in rows/s without updates, for {CHUNK_ROW_COUNTS=}")
    rates = {}
    for uses_filter, caller_count in itertools.product((False, True), sorted({1, thread_count})):
        print(f"  {uses_filter=!s:5} {caller_count=:<2}", end="")
        for chunk_row_count in CHUNK_ROW_COUNTS:
            trial = Configuration(
                uses_filter, chunk_row_count, caller_count, thread_count // caller_count
            )
            with trial.create_executor() as executor:
                start = time.perf_counter()
                compute_chunks(model, step, row_count, trial, executor)
                rates[trial] = row_count / (time.perf_counter() - start)
            print(f" {rates[trial]:7.0f}", end="", flush=True)
        print()
    return max(rates, key=lambda trial: rates[trial])


def time_steps(model: Model, steps: list[Step], configuration: Configuration) -> list[float]:
    """Returns the elapsed seconds of each step. Exits if its logits differ from the engine's."""
    step_seconds = []
    with configuration.create_executor() as executor:
        for number, step in enumerate(steps, 1):
            start = time.perf_counter()
            chunks = compute_chunks(model, step, len(step.labels), configuration, executor)
            layer_indices = range(len(model.layers))
            list(executor.map(model.update_layer, layer_indices, itertools.repeat(chunks)))
            step_seconds.append(time.perf_counter() - start)

            differences = (torch.cat([chunk.logits for chunk in chunks]) - step.engine_logits).abs()
            print(
                f"  step {number}: {step.engine_seconds:.2f} s and {step_seconds[-1]:.2f} s;"
                f" mean logit {step.engine_logits.mean():.2f},"
                f" mean difference {differences.mean():.1e}, maximum {differences.max():.1e}"
            )
            if not differences.mean() <= MEAN_LOGIT_TOLERANCE:
                sys.exit(f"step {number}: the mean difference exceeds {MEAN_LOGIT_TOLERANCE}")
    return step_seconds


def compare_training(recorder_path: str, model_path: str, thread_count: int) -> None:
    command = [recorder_path, model_path, f"--threads={thread_count}", f"--steps={STEP_COUNT}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, pipesize=1 << 20) as recorder:
        assert recorder.stdout is not None
        model, steps = read_recording(recorder.stdout)
    configuration = find_best_configuration(model, steps[0], thread_count)
    print(configuration)
    torch_seconds = time_steps(model, steps, configuration)[WARMUP_STEP_COUNT:]
    engine_seconds = [step.engine_seconds for step in steps[WARMUP_STEP_COUNT:]]

    row_count = len(steps[0].labels)
    print(f"Results on {thread_count} threads: median (range) of {len(torch_seconds)} steps")
    for name, seconds in (("neurocut", engine_seconds), ("PyTorch", torch_seconds)):
        median = statistics.median(seconds)
        print(
            f"  {name:9} {row_count / median:7.0f} rows/s"
            f" ({row_count / max(seconds):.0f} to {row_count / min(seconds):.0f}),"
            f" {median / statistics.median(engine_seconds):.2f}x the engine's time"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("recorder", help="path of the record_training program")
    parser.add_argument("model", help="model file")
    parser.add_argument("--threads", type=int, nargs="+", default=[1])
    arguments = parser.parse_args()
    for thread_count in arguments.threads:
        compare_training(arguments.recorder, arguments.model, thread_count)


if __name__ == "__main__":
    main()
