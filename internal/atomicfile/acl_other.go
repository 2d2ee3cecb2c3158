//go:build !linux

package atomicfile

import "os"

func copyAccessList(*os.File, string) error { return nil }
