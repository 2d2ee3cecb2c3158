package hosttuning

import "os"

// IsSharedHost reports whether the node runs on a host with more nodes than cores, which sets [CollectorProcsVariable].
func IsSharedHost() bool { return os.Getenv(CollectorProcsVariable) != "" }
