package remote_test

import (
	"flag"
	"os"
	"runtime"
	"strconv"
	"testing"
)

// maxParallelTestCount limits the clusters that share this process. On a busy host, each goroutine
// that a heartbeat passes waits behind those of all other clusters, which adds up to over silenceTimeout.
const maxParallelTestCount = 4

func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(min(runtime.GOMAXPROCS(0), maxParallelTestCount))); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}
