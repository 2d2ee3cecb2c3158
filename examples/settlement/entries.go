package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"unicode"
	"unicode/utf8"

	"laketon.example/laketon/internal/atomicfile"
)

// readDurableLines returns the complete lines at path. It syncs them, or a power loss could give their line numbers to later entries.
func readDurableLines(path string) ([]string, error) {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return nil, err
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	// A line without its line feed is still being written. SyncDirectory also syncs a file.
	lines := strings.Split(strings.TrimPrefix(string(content), "\uFEFF"), "\n")
	return lines[:len(lines)-1], errors.Join(atomicfile.SyncDirectory(path), atomicfile.SyncDirectory(filepath.Dir(path)))
}

// matchesEntryText reports whether either example could have stored line as text. Their languages
// define white space differently, and a ledger may hold U+FFFD for bytes that are not UTF-8.
func matchesEntryText(line, text string) bool {
	if !utf8.ValidString(line) {
		return strings.ContainsRune(text, utf8.RuneError)
	}
	isSpace := func(character rune) bool { return unicode.IsSpace(character) || character == '\uFEFF' }
	return strings.TrimFunc(line, isSpace) == strings.TrimFunc(text, isSpace)
}
