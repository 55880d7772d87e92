# A reused node id hid lost commits

Found by a model testing the known issues.

**How it showed.** An added gateway acknowledged batches, and all other disks returned to snapshots. A new server then got that gateway's id. When the gateway returned, it was refused, and the cluster went on.

**Cause.** A node's evidence travels on its link, and the handshake refused the link for the conflicting configuration.

**Fix.** A handshake to a controller carries the newest record that the sender has seen, which for a controller is its head. After such a refusal the controller checks that record like any other node's.
A revoked certificate gives no evidence.

Stopping for the conflict alone was rejected on paper: it does not show which side has lost commits, so the returning node would stop the cluster again after every acceptance.

**Test.** `test_node_whose_id_was_reused_still_reports_lost_commits`, which also accepts the loss while the old gateway goes on dialling.

**Cost.** Under 100 bytes in a handshake to a controller. A node of 622ba7d2 sends no such evidence.
