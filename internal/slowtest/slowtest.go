// Package slowtest separates the slow tests from those of "go test -short".
package slowtest

import "testing"

// SkipIfShort skips t under -short. It is the first call of a test that needs
// more than about one second of CPU or real time, or whose result depends on real time.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("slow test: it runs without -short")
	}
}
