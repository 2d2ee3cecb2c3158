package config

import (
	"fmt"
	"os"
	"path/filepath"

	"laketon.example/laketon/internal/atomicfile"
)

// isSameFile also detects hard links and bind mounts. Both paths are free of symbolic links.
func isSameFile(firstPath, secondPath string) bool {
	first, firstErr := os.Stat(firstPath)
	second, secondErr := os.Stat(secondPath)
	return firstPath == secondPath || firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

func isInsideDirectory(path, directory string) bool {
	for ; !isSameFile(path, directory); path = filepath.Dir(path) {
		if path == filepath.Dir(path) {
			return false
		}
	}
	return true
}

// resolveLinks returns path unchanged if it cannot be resolved. Opening it then fails with the cause.
func resolveLinks(path string) string {
	if resolved, err := atomicfile.ResolvePath(path); err == nil {
		return resolved
	}
	return path
}

// checkVoteLogPaths returns nil if restoring one directory cannot roll back both copies of the vote
// log, and neither copy is one of otherPaths, which opening it would overwrite.
func checkVoteLogPaths(paths [2]string, otherPaths ...string) error {
	const reason = "so that one restore cannot roll back both copies of the vote log"
	dataDirectory := filepath.Dir(paths[0])
	inner, outer := resolveLinks(paths[0]), resolveLinks(paths[1])
	switch {
	case isInsideDirectory(outer, resolveLinks(dataDirectory)), isInsideDirectory(paths[1], dataDirectory):
		return fmt.Errorf("%s is inside data_dir, expected a path outside it, %s", outer, reason)
	case isSameFile(inner, outer):
		return fmt.Errorf("%s and %s are one file, expected two, %s", paths[0], paths[1], reason)
	case isSameFile(filepath.Dir(inner), filepath.Dir(outer)):
		return fmt.Errorf("%s links into %s, which holds the other copy, expected two directories, %s", paths[0], filepath.Dir(outer), reason)
	}
	for _, path := range otherPaths {
		if resolved := resolveLinks(path); path != "" && (isSameFile(resolved, inner) || isSameFile(resolved, outer)) {
			return fmt.Errorf("a copy of the vote log would overwrite %s, expected a file of its own", path)
		}
	}
	return nil
}
