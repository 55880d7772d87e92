#!/usr/bin/python3
"""Plants protocol bugs in a copy of the source, one at a time, and runs the simulation on each.

Usage: tests/simulation/plant_bugs.py [SEED_COUNT [NAME_PATTERN]]

Fails if a bug goes unnoticed, or if the code that it replaces no longer exists. A seed or
scenario counts only if it passes without the bug.
"""

import contextlib
import os
import re
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Generator, Iterator
from pathlib import Path

EARLY_SEED_COUNT = 100
# A description, and the program and arguments that repeat it.
Failure = tuple[str, list[str]]

# (name, file under src, original code, replacement)
MUTATIONS = [
    (
        "commit on one prepared replica",
        "training/commit_quorum.h",
        "kCommitQuorumSize = 2;",
        "kCommitQuorumSize = 1;",
    ),
    (
        "commit on the replicas of one failure domain",
        "training/commit_quorum.cc",
        "prepared_domains.size() >= std::min(kCommitQuorumSize, domains.size())",
        "prepared_domains.size() >= std::min<size_t>(1, domains.size())",
    ),
    (
        "commit without the scorers",
        "training/commit_quorum.cc",
        "2 * prepared_scorer_count >= scorer_count",
        "prepared_scorer_count <= scorer_count",
    ),
    (
        "commit without a contributor",
        "training/prepare_phase.cc",
        "(plan_.awaits_every_replica || IsContributor(member))",
        "plan_.awaits_every_replica",
    ),
    (
        "write deltas before every delta has arrived",
        "training/attempt_participant.cc",
        "attempt.deltas.size() == attempt.owners().size()",
        "!attempt.deltas.empty()",
    ),
    (
        "update a shard with only the owners' gradients",
        "training/attempt_participant.cc",
        "attempt.incoming_gradients.size() == attempt.contributors().size()",
        "attempt.incoming_gradients.size() >= attempt.owners().size()",
    ),
    (
        "keep the gradients of a rejected split batch",
        "training/pass_phase.cc",
        "progress.has_gradients = true;",
        "",
    ),
    (
        "put every finished execution of a pass into the cut",
        "training/pass_phase.cc",
        "    cut.AddExecution(pass.slices, *FindUsableExecution(pass)->report, pass.is_retained,",
        "for (const uint32_t number : pass.execution_numbers) if (executions_[number].report)\n"
        "cut.AddExecution(pass.slices, *executions_[number].report, pass.is_retained,",
    ),
    (
        "send the retained gradients of executions outside the cut",
        "training/retained_gradients.cc",
        "for (const uint64_t task_id : task_ids) {",
        "for (const auto& [task_id, unused] : gradients_->retained_sums) {",
    ),
    (
        "prepare a new cut under the old attempt id",
        "training/attempt_driver.cc",
        "  plan_.id = id;\n",
        "",
    ),
    (
        "keep the retained gradients of earlier passes",
        "training/retained_gradients.cc",
        "  Discard();\n  attempt_ = attempt;",
        "attempt_ = attempt;",
    ),
    (
        "prepare without checking the backward request count",
        "training/attempt_participant.cc",
        "task_ids.size() != prepare.backward_counts(position)",
        "task_ids.size() > prepare.backward_counts(position)",
    ),
    (
        "promote a prepared step by version alone",
        "state/replica.cc",
        "prepared_->id.attempt() != id.value().attempt()",
        "prepared_->id.version() != id.value().version()",
    ),
    (
        "commit before the segments are synced",
        "training/segment_writer.cc",
        "< topology.majority()",
        "< 1",
    ),
    (
        "commit before the previous record is published",
        "training/committer.cc",
        "parts_.peers.IsPublished(head_version()) &&",
        "",
    ),
    (
        "acknowledge before the record is published",
        "training/committer.cc",
        " && parts_.peers.IsPublished(version)",
        "",
    ),
    (
        "acknowledge before the log is synced",
        "storage/log_files.cc",
        "RETURN_IF_ERROR(writer_->Sync());",
        "",
    ),
    (
        "publish a file before it is synced",
        "storage/block_file.cc",
        "RETURN_IF_ERROR(Sync());",
        "",
    ),
    (
        "read the version from one controller",
        "replication/version_reader.cc",
        "const runtime::Topology& topology = environment_.topology();\n"
        "  std::vector<const Controller*>",
        "runtime::Topology topology = environment_.topology();\n  topology.controller_count = 1;\n"
        "  std::vector<const Controller*>",
    ),
    (
        "answer version reads before reading the register",
        "roles/controller_node.cc",
        "if (!history_.is_confirmed()) return;",
        "",
    ),
    (
        "measure age from a reply's arrival",
        "replication/version_reader.cc",
        "send_time - Duration(reply.age_ns())",
        "environment_.GetTime() - Duration(reply.age_ns())",
    ),
    (
        "skip the duplicate check",
        "training/batch_queue.cc",
        "if (!applied_batch_table_.IsApplied(batch))",
        "if (!waiters.empty())",
    ),
    (
        "propose a step on an applied batch table that lags",
        "training/committer.cc",
        "parts_.log.applied_batch_table().version() == head_version()",
        "true",
    ),
    (
        "take a timed-out write for a successful one",
        "replication/election.cc",
        "if (value.ok()) return FinishOperation(*value);",
        "if (value.ok()) return FinishOperation(*value);\noperation_.reset();",
    ),
    (
        "keep one copy of a checkpoint",
        "training/checkpoint_inventory.cc",
        "value_or(domain)) return 2;",
        "value_or(domain)) return 1;",
    ),
]


def run_command(*arguments: str | Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False
    )


def build_programs(source_directory: Path) -> Path:
    """Builds the simulation, and returns the directory of its programs."""
    build_directory = source_directory / "build"
    core_count = str(len(os.sched_getaffinity(0)))
    for build in (
        run_command("cmake", "-S", source_directory, "-B", build_directory, "-G", "Ninja"),
        run_command(
            "ninja", "-C", build_directory, "-j", core_count, "simulate", "simulation_test"
        ),
    ):
        if build.returncode != 0:
            sys.exit(build.stdout)
    return build_directory / "bin"


def find_failing_seeds(programs: Path, seeds: range) -> Iterator[Failure]:
    if not seeds:
        return
    command = [str(programs / "simulate"), "--seed", str(seeds.start), "--count", str(len(seeds))]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as process:
        try:
            for line in process.stdout or ():
                if match := re.match(r"seed (\d+) ", line):
                    yield line.rstrip(), ["simulate", "--seed", match[1]]
        finally:
            process.kill()


def find_failures(programs: Path, seed_count: int) -> Generator[Failure, None, None]:
    """The scenarios precede most seeds, which take far longer."""
    seeds = range(1, seed_count + 1)
    yield from find_failing_seeds(programs, seeds[:EARLY_SEED_COUNT])
    scenarios = run_command(programs / "simulation_test", "--gtest_filter=Recovery*-*KnownIssue*")
    for name in re.findall(r"^\[  FAILED  \] (\S+) \(\d+ ms\)", scenarios.stdout, re.MULTILINE):
        yield name, ["simulation_test", f"--gtest_filter={name}"]
    yield from find_failing_seeds(programs, seeds[EARLY_SEED_COUNT:])


def find_new_failure(programs: Path, original_programs: Path, seed_count: int) -> str | None:
    """Returns the first failure that `original_programs` do not have too."""
    with contextlib.closing(find_failures(programs, seed_count)) as failures:
        for description, (program, *arguments) in failures:
            if run_command(original_programs / program, *arguments).returncode == 0:
                return description
    return None


def main() -> int:
    seed_count = int(sys.argv[1]) if len(sys.argv) > 1 else 2000
    name_pattern = sys.argv[2] if len(sys.argv) > 2 else ""
    repository = Path(__file__).resolve().parents[2]
    missed_count = 0
    with tempfile.TemporaryDirectory() as temporary_directory:
        copy = Path(temporary_directory) / "source"
        shutil.copytree(repository, copy, ignore=shutil.ignore_patterns("build*", ".git"))
        original_programs = Path(temporary_directory) / "original"
        shutil.copytree(build_programs(copy), original_programs)
        for name, relative_path, original, replacement in MUTATIONS:
            if not re.search(name_pattern, name):
                continue
            path = copy / "src" / relative_path
            source = path.read_text()
            if source.count(original) != 1:
                sys.exit(f"{name}: {relative_path} does not contain {original!r} exactly once")
            path.write_text(source.replace(original, replacement))
            failure = find_new_failure(build_programs(copy), original_programs, seed_count)
            path.write_text(source)
            missed_count += failure is None
            print(f"{name}: {failure or 'not detected'}", flush=True)
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
