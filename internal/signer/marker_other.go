//go:build !linux

package signer

import (
	"errors"
	"os"
)

func openMemoryFile(string) (*os.File, error) { return nil, errors.ErrUnsupported }

func readFileSystemID(string) string { return "" }

func readInodeID(string) (string, error) { return "", errors.ErrUnsupported }
