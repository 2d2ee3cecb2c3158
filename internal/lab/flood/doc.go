// Package flood holds the benchmark of what 99 flooding members cost one node of a running cluster of 300:
//
//	go test ./internal/lab/flood -bench . -benchtime 20x
//
// An iteration is one second of a flood.
package flood
