//go:build !linux

package budget

// Send buffers are accounted for only on Linux, which charges them to the process's memory limit.

func limitUnsentSize(int) error { return nil }

func readUnacknowledgedSize(int) (int64, error) { return 0, nil }
