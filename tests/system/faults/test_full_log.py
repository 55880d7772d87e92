"""A controller's disk stays full unless the controller removes its own log."""

from harness.processes import wait_until
from test_disk_faults import fill_disk, mount_small_disk

OBSOLETE_LOG_BYTES = 100 << 20


def test_controller_rejoins_although_nobody_frees_space(create_scenario):
    scenario = create_scenario(checkpoint_interval_ms=500)
    cluster = scenario.cluster
    directory = mount_small_disk(scenario, "controller-0", 400)
    cluster.start()
    scenario.start_load()
    cluster.wait_for_checkpoint()
    cluster.kill_nodes("controller-0")
    # Stands for the log of a long run. A reader skips the zeros, like a torn write.
    with max(directory.glob("log/log-*")).open("ab") as log_file:
        log_file.write(bytes(OBSOLETE_LOG_BYTES))

    def has_rejoined():
        """Restarts the controller whenever it exits, as a service manager would."""
        if cluster.processes["controller-0"].poll() is not None:
            cluster.launch_node("controller-0")
        nodes = cluster.fetch_report()["nodes"]
        return all(node["health"] == "healthy" for node in nodes)

    with fill_disk(directory):
        cluster.launch_node("controller-0")
        wait_until(has_rejoined, "controller-0 has caught up")
        assert cluster.count_log_lines("No space left on device", "controller-0")
        cluster.kill_nodes("controller-1")
        scenario.finish()
