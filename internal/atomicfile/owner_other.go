//go:build !unix

package atomicfile

import "io/fs"

// GetOwner returns the zero Owner.
func GetOwner(fs.FileInfo) Owner { return Owner{} }
