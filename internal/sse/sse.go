// Package sse encodes server-sent events, and parses a stream of them with LF or CRLF line ends.
package sse

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
)

// MaxEventSize is the size limit of one line and of one event's data, in bytes.
const MaxEventSize = 64 << 10

// ErrEventTooLarge reports an event that exceeds MaxEventSize.
var ErrEventTooLarge = fmt.Errorf("event size exceeds the limit of %d bytes", MaxEventSize)

// ReadEvents parses stream as server-sent events and calls handleEvent for each,
// until the stream ends or handleEvent fails. It never returns nil. handleEvent
// must not retain data.
func ReadEvents(stream io.Reader, handleEvent func(name string, data []byte) error) error {
	scanner := bufio.NewScanner(stream)
	scanner.Buffer(nil, MaxEventSize)
	var name string
	var data []byte
	for scanner.Scan() {
		field, value, _ := bytes.Cut(scanner.Bytes(), []byte(":"))
		value = bytes.TrimPrefix(value, []byte(" "))
		switch {
		case string(field) == "event":
			name = string(value)
		case string(field) == "data":
			if data = append(append(data, value...), '\n'); len(data) > MaxEventSize {
				return ErrEventTooLarge
			}
		case len(scanner.Bytes()) == 0:
			if len(data) > 0 {
				if err := handleEvent(name, data[:len(data)-1]); err != nil {
					return err
				}
			}
			name, data = "", data[:0]
		}
	}
	switch err := scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return ErrEventTooLarge
	case err != nil:
		return err
	}
	return errors.New("the node closed the event stream")
}

// AppendEvent appends an event to stream. Neither name nor data contains a line end.
func AppendEvent(stream []byte, name string, data []byte) []byte {
	return fmt.Appendf(stream, "event: %s\ndata: %s\n\n", name, data)
}
