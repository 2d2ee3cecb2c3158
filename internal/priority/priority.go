// Package priority makes a process yield the processor and the disk to the other processes of its host.
package priority

import "fmt"

// Level is a priority relative to the one that the process has inherited.
type Level string

const (
	// Normal changes nothing.
	Normal Level = "normal"
	// Low gives the process a third of the processor share of a normal one, and the lowest best-effort disk priority.
	Low Level = "low"
	// Idle gives it only the processor and disk time that others leave. A busy host can starve it.
	Idle Level = "idle"
)

// ValidateLevel returns nil if level is one of the three levels.
func ValidateLevel(level Level) error {
	if level != Normal && level != Low && level != Idle {
		return fmt.Errorf("value=%q, expected %s, %s or %s", level, Low, Idle, Normal)
	}
	return nil
}
