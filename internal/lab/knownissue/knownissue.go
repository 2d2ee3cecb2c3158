// Package knownissue marks the expected failure in the test of an open bug.
package knownissue

import "testing"

// RequireReproduced fails t unless isReproduced, which reports that the test has observed its bug.
func RequireReproduced(t testing.TB, isReproduced bool) {
	t.Helper()
	if !isReproduced {
		t.Fatalf("%s no longer reproduces its bug. If the bug is fixed, invert this assertion, "+
			"remove KnownIssue from the test's name, and delete its row in docs/known-issues.md", t.Name())
	}
}
