"""A failed write to standard error changes no command's result."""

import subprocess
from pathlib import Path

from harness.processes import BINARY, TIMEOUT_SECONDS


def test_file_commands_finish_if_standard_error_is_full(start_cluster, tmp_path):
    cluster = start_cluster(servers=1)
    path = tmp_path / "rows.csv"
    path.write_text("customer,amount,note,fraud\nc1,1,a,0\nc2,2,b,1\n")
    for arguments, exit_code, expected_output in (
        (["train", path, "--label=fraud"], 0, "Applied 2 rows"),
        (["score", path], 0, "score"),
        (["train", path, "--label=absent"], 1, ""),
    ):
        with Path("/dev/full").open("w") as full_device:
            result = subprocess.run(
                [BINARY, *arguments, f"--url={cluster.list_urls()[0]}"],
                stdout=subprocess.PIPE,
                stderr=full_device,
                text=True,
                timeout=TIMEOUT_SECONDS,
                check=False,
            )
        assert result.returncode == exit_code
        assert expected_output in result.stdout
