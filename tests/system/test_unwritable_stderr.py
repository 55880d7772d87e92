"""A failed write to standard error changes no command's result."""

import subprocess
from pathlib import Path

from harness.processes import BINARY, TIMEOUT_SECONDS


def test_file_commands_finish_if_standard_error_is_full(start_cluster, tmp_path):
    cluster = start_cluster(servers=1)
    path = tmp_path / "rows.csv"
    path.write_text("customer,amount,note,fraud\nc1,1,a,0\nc2,2,b,1\n")
    url_option = f"--url={cluster.list_urls()[0]}"
    network_directory = tmp_path / "network"
    for arguments, exit_code, expected_output in (
        (["train", path, "--label=fraud", url_option], 0, "Applied 2 rows"),
        (["score", path, url_option], 0, "score"),
        (["train", path, "--label=absent", url_option], 1, ""),
        (["archive", tmp_path / "archive", url_option], 0, ""),
        (["export", network_directory, url_option], 0, ""),
        (["inspect", network_directory, f"--sample={path}"], 0, ""),
        (["partition", network_directory, "--partitions=2"], 0, ""),
    ):
        with Path("/dev/full").open("w") as full_device:
            result = subprocess.run(
                [BINARY, *arguments],
                stdout=subprocess.PIPE,
                stderr=full_device,
                text=True,
                timeout=TIMEOUT_SECONDS,
                check=False,
            )
        assert result.returncode == exit_code, arguments
        assert expected_output in result.stdout
