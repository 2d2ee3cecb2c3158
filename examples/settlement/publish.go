package main

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
)

// publishBatch returns nil once the content at path is durable in each of directories, under the name of its digest.
// They stand for stores that the other firms can read even if this firm disappears, such as mounted buckets of theirs.
func publishBatch(path string, directories []string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var writes errgroup.Group
	for _, directory := range directories {
		writes.Go(func() error {
			return writeDurably(filepath.Join(directory, fmt.Sprintf("%x.json", sha256.Sum256(content))), content, 0o644, os.Rename)
		})
	}
	return writes.Wait()
}
