package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"unicode"
	"unicode/utf8"
)

// A batch ends at either limit, so that it is sealed in time whatever the backlog.
const (
	maxBatchEntryCount = 20_000
	maxBatchByteCount  = 2 << 20
	// maxVoidCount bounds ledger.voidCount, so the limits stay at least 312 entries and 32 KiB.
	maxVoidCount = 7
)

// filePosition is the start of the line after lineCount lines.
type filePosition struct {
	offset    int64
	lineCount int
}

// readEntries returns the first entries at path that no batch holds. It syncs
// them, or a power loss could give their line numbers to later entries.
func (l *ledger) readEntries(path string) ([]entry, error) {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return nil, err
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	entries, err := l.scanEntries(bufio.NewReader(io.NewSectionReader(file, l.scanStart.offset, math.MaxInt64)))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	// Only a user who may list the directory can sync it. If the file's name is lost, the comparison with the ledger fails.
	if err := syncDirectory(filepath.Dir(path)); err != nil && !errors.Is(err, os.ErrPermission) {
		return nil, err
	}
	// SyncDirectory syncs any path without write access.
	return entries, syncDirectory(path)
}

// scanEntries reads input from l.scanStart, and compares the lines that a batch holds with the ledger.
func (l *ledger) scanEntries(input *bufio.Reader) (entries []entry, _ error) {
	firstOpenLine := math.MaxInt
	for _, cut := range l.open {
		for _, taken := range cut.entries {
			firstOpenLine = min(firstOpenLine, taken.LineNumber)
		}
	}
	limitShift := max(0, l.voidCount-1)
	for position, byteCount := l.scanStart, 0; len(entries) < maxBatchEntryCount>>limitShift && byteCount < maxBatchByteCount>>limitShift; {
		line, err := input.ReadString('\n')
		if errors.Is(err, io.EOF) {
			return entries, l.checkLineCount(position.lineCount) // A line without its line feed is still being written.
		} else if err != nil {
			return nil, err
		}
		lineNumber, text := position.lineCount+1, strings.TrimSpace(strings.TrimPrefix(line, "\uFEFF"))
		switch isHeld := l.holderCounts[lineNumber] > 0; {
		case isHeld && !matchesEntryText(line, l.takenTexts[lineNumber]):
			return nil, l.newChangedLineError(lineNumber)
		case isHeld:
			if len(entries) == 0 && lineNumber < firstOpenLine && position != l.scanStart {
				delete(l.takenTexts, l.scanStart.lineCount+1)
				l.scanStart = position
			}
		case !utf8.ValidString(line):
			return nil, fmt.Errorf("line %d is not UTF-8", lineNumber)
		case text != "":
			entries, byteCount = append(entries, entry{LineNumber: lineNumber, Text: text}), byteCount+len(line)
		}
		position = filePosition{position.offset + int64(len(line)), lineNumber}
	}
	return entries, nil
}

func (l *ledger) checkLineCount(lineCount int) error {
	for lineNumber := range l.takenTexts {
		if lineNumber > lineCount && l.holderCounts[lineNumber] > 0 {
			return l.newChangedLineError(lineNumber)
		}
	}
	return nil
}

func (l *ledger) newChangedLineError(lineNumber int) error {
	return fmt.Errorf("line %d is lost or changed, expected %q as in the ledger: restore the lines from the batch files", lineNumber, l.takenTexts[lineNumber])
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
