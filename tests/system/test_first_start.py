"""Empty data directories start a new cluster only once."""

import http.client
import shutil

import pytest
from harness.machines import MachineCluster
from harness.processes import wait_until
from harness.workload import PROBE_ROWS, make_batch


class ClusterWithOptions(MachineCluster):
    def __init__(self, directory):
        super().__init__(directory)
        self.node_options = {}

    def get_node_options(self, name):
        return super().get_node_options(name) | self.node_options

    def list_start_directories(self):
        return [self.get_host_directory(host) / "started" for host in self.list_hosts("controller")]

    def expect_stop(self, text):
        self.start_nodes(*self.nodes)
        gateway = self.get_gateway()
        wait_until(lambda: text in gateway.fetch_json("/v1/status")["detail"], text)
        assert gateway.fetch_json("/v1/status")["phase"] == "blocked"
        assert gateway.send_request("/v1/score", {"transactions": PROBE_ROWS}).status_code == 503
        self.stop()


@pytest.fixture
def cluster(tmp_path, manage_cluster, payment_model):
    cluster = manage_cluster(ClusterWithOptions(tmp_path / "cluster"))
    cluster.configure(payment_model, partitions=1, replicas=2, gateways=1)
    return cluster


def train_and_stop(cluster):
    cluster.start()
    cluster.get_gateway().train_batch(make_batch(1))
    state = cluster.get_gateway().get_model_state()
    cluster.stop()
    return state


@pytest.mark.parametrize("lost_record_count", [0, 2])
def test_unmounted_volumes_stop_the_cluster_until_they_return(cluster, lost_record_count):
    state = train_and_stop(cluster)
    for directory in cluster.list_start_directories()[:lost_record_count]:
        shutil.rmtree(directory)
    volumes = [cluster.get_host_directory(host) / "data" for host in cluster.list_hosts()]
    for volume in volumes:
        volume.rename(volume.with_name("unmounted"))
    for _ in range(2):
        cluster.expect_stop("shows that the cluster has run before")
    for volume in volumes:
        shutil.rmtree(volume)
        volume.with_name("unmounted").rename(volume)
    cluster.start()
    assert cluster.get_gateway().get_model_state() == state


def test_accepted_loss_of_every_directory_gives_a_new_cluster_id(cluster):
    train_and_stop(cluster)
    for name in cluster.nodes:
        cluster.wipe_disk(name)
    cluster_id = cluster.read_config()["cluster_id"]
    cluster.expect_stop(f"--accept-lost-commits {cluster_id}")
    cluster.node_options = {"accept_lost_commits": cluster_id}
    cluster.start()
    assert cluster.get_gateway().get_status()["cluster_id"] != cluster_id


@pytest.mark.parametrize("lost_record_count", [0, 2])
def test_leftover_acceptance_does_not_start_empty_directories(cluster, lost_record_count):
    def has_other_id(cluster_id):
        try:
            return cluster.get_gateway().fetch_json("/v1/status")["cluster_id"] != cluster_id
        except (OSError, http.client.HTTPException):
            return False  # The gateway closes its connections.

    def accept_loss(cluster_id):
        cluster.node_options = {"accept_lost_commits": cluster_id}
        cluster.start_nodes(*cluster.nodes)
        wait_until(lambda: has_other_id(cluster_id), "the cluster has a new id")
        cluster.wait_until_healthy()
        return cluster.get_gateway().get_status()["cluster_id"]

    train_and_stop(cluster)
    first_id = cluster.read_config()["cluster_id"]
    second_id = accept_loss(first_id)
    for directory in cluster.list_start_directories():
        wait_until(lambda path=directory: list(path.glob(f"*.{second_id}")), "the id is recorded")
    cluster.stop()
    for directory in cluster.list_start_directories()[:lost_record_count]:
        shutil.rmtree(directory)
    for name in cluster.nodes:
        cluster.wipe_disk(name)
    cluster.expect_stop(f"pass --accept-lost-commits {second_id}")
    assert accept_loss(second_id) not in (first_id, second_id)


def test_first_start_waits_until_it_can_be_recorded(cluster):
    directory = cluster.list_start_directories()[0]
    directory.touch()  # No process can create a file in it, not even one of root.
    cluster.expect_stop("a start cannot be recorded")
    directory.unlink()
    state = train_and_stop(cluster)

    shutil.rmtree(directory)
    directory.touch()
    cluster.start()
    assert cluster.get_gateway().get_model_state() == state


def test_interrupted_first_start_and_one_empty_disk_need_no_operator(cluster):
    controllers = cluster.list_names("controller")
    for text in ("started in cluster", "etcd: starting", "etcd: voting"):
        cluster.start_nodes(*cluster.nodes)
        log_file = cluster.get_log_file(controllers[0])
        wait_until(lambda: text in log_file.read_text(), text)  # noqa: B023
        cluster.stop()
    state = train_and_stop(cluster)
    cluster.wipe_disk(controllers[0])
    cluster.start()
    assert cluster.get_gateway().get_model_state() == state
    assert cluster.count_log_lines("forbids a first start") == 0
