# A full `/dev/shm` prevented the start

Found by a model testing restarts. The node exited with "vote log has failed" on healthy disks.

Creating the empty marker succeeded, and its first write was fatal. The open now writes it, so the node starts without a marker, as after a reboot
(`signer.UnwritableMarkerLeavesLogUnconfirmed`). `recover` then [waits for the start](recover-misses-marker.md).
