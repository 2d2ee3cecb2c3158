# Temporary clusters left their restart markers in `/dev/shm`

Found by a model reading the code. Each member left a page of memory until the next reboot, because nothing deleted a marker.
`devnet` in a temporary directory, the benchmark, the lab and `nodetest` now remove those of their genesis members (`devnet.RemoveMarkersOfCluster`).
A member from `keygen` or `devnet --dir` keeps its marker, because it may start again.

Tests and CI steps that create members still left theirs. They now use a marker directory of their own (`signertest.PrivateMarkers`, `create_work_directory`) or a private `/dev/shm`.
