package check

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"

	"laketon.example/laketon/internal/atomicfile"
)

// maxExampleCount limits the violations that a Result describes.
const maxExampleCount = 10

// Status is the verdict of one check.
type Status string

// The verdicts. Only StatusFailed is a violation, and only StatusPassed is support for a promise.
const (
	StatusPassed Status = "passed"
	StatusFailed Status = "failed"
	// StatusNotExercised means that the history has no case to judge.
	StatusNotExercised Status = "not exercised"
	// StatusNotApplicable means that the run broke the promise's assumption.
	StatusNotApplicable Status = "not applicable"
)

// Result is the outcome of one check.
type Result struct {
	Name   string `json:"name"`
	Text   string `json:"text"`
	Status Status `json:"status"`
	// CaseCount is the number of cases that were judged.
	CaseCount      int      `json:"case_count"`
	ViolationCount int      `json:"violation_count"`
	Examples       []string `json:"examples,omitempty"`
	Note           string   `json:"note,omitempty"`
}

// judgeCase counts one case, and a violation with the given description unless isValid is set.
func (result *Result) judgeCase(isValid bool, format string, arguments ...any) {
	result.CaseCount++
	if !isValid {
		if result.ViolationCount++; result.ViolationCount <= maxExampleCount {
			result.Examples = append(result.Examples, fmt.Sprintf(format, arguments...))
		}
	}
}

func (result *Result) setStatus() {
	switch {
	case result.Status == StatusNotApplicable:
	case result.ViolationCount > 0:
		result.Status = StatusFailed
	case result.CaseCount > 0:
		result.Status = StatusPassed
	default:
		result.Status = StatusNotExercised
	}
}

// Report is the result of checking one history.
type Report struct {
	Name                 string `json:"name"`
	Seed                 uint64 `json:"seed"`
	MemberCount          int    `json:"member_count"`
	ByzantineMemberCount int    `json:"byzantine_member_count"`
	// ShippedMemberCount honest members ran the laketon binary itself.
	ShippedMemberCount int       `json:"shipped_member_count"`
	Promises           []*Result `json:"promises"`
	Expectations       []*Result `json:"expectations"`
	Figures            Figures   `json:"figures"`
	Timeline           Timeline  `json:"timeline"`
}

// HasViolation reports whether a check failed, an expectation had no data, or no promise had any.
func (report *Report) HasViolation() bool { return len(report.ListViolations()) > 0 }

// ListViolations returns the names of the checks for which [Report.HasViolation] is true.
func (report *Report) ListViolations() (names []string) {
	for _, result := range report.Promises {
		if result.Status == StatusFailed {
			names = append(names, result.Name)
		}
	}
	for _, result := range report.Expectations {
		if result.Status != StatusPassed {
			names = append(names, result.Name)
		}
	}
	if !slices.ContainsFunc(report.Promises, func(result *Result) bool { return result.Status == StatusPassed }) {
		names = append(names, "no_data")
	}
	return names
}

// FormatText returns a short summary without a final newline.
func (report *Report) FormatText() string {
	lines := []string{fmt.Sprintf("%s: %d members, %d Byzantine, %d on the laketon binary, seed %d", report.Name, report.MemberCount, report.ByzantineMemberCount, report.ShippedMemberCount, report.Seed)}
	lines = append(lines, report.Figures.formatLines()...)
	for _, status := range []Status{StatusPassed, StatusNotExercised, StatusNotApplicable} {
		var names []string
		for _, result := range report.Promises {
			if result.Status == status && result.CaseCount > 0 {
				names = append(names, fmt.Sprintf("%s (%d)", result.Name, result.CaseCount))
			} else if result.Status == status {
				names = append(names, result.Name)
			}
		}
		if len(names) > 0 {
			lines = append(lines, formatLine(string(status), "%s", strings.Join(names, ", ")))
		}
	}
	for _, result := range report.Promises {
		if result.Status == StatusFailed {
			lines = append(lines, formatLine("FAILED", "%s, in %d of %d cases: %s", result.Name, result.ViolationCount, result.CaseCount, result.Text))
			lines = append(lines, result.formatExamples()...)
		}
		if result.Note != "" && result.Status != StatusNotApplicable {
			lines = append(lines, formatLine("note", "%s: %s", result.Name, result.Note))
		}
	}
	for _, result := range report.Expectations {
		label := string(result.Status)
		if result.Status != StatusPassed {
			label = strings.ToUpper(label)
		}
		lines = append(lines, formatLine(label, "%s %s: %s", result.Name, result.Text, result.Note))
		lines = append(lines, result.formatExamples()...)
	}
	verdict := "no violation"
	if report.HasViolation() {
		verdict = "FAILED"
	}
	return strings.Join(append(lines, formatLine("result", "%s", verdict)), "\n")
}

func (result *Result) formatExamples() (lines []string) {
	for _, example := range result.Examples[:min(len(result.Examples), 3)] {
		if example != result.Note {
			lines = append(lines, formatLine("", "  %s", example))
		}
	}
	return lines
}

func formatLine(label, format string, arguments ...any) string {
	return fmt.Sprintf("%-15s", label) + fmt.Sprintf(format, arguments...)
}

// ReportOutput replaces only reports.
var ReportOutput = atomicfile.OutputKind{Name: "report", MatchesContent: func(content *bufio.Reader) bool {
	var fields struct{ Promises json.RawMessage }
	return json.NewDecoder(content).Decode(&fields) == nil && fields.Promises != nil
}}

// WriteFile writes report to path as JSON. It replaces only another report.
func (report *Report) WriteFile(path string) error {
	return ReportOutput.WriteStream(path, report.WriteJSON)
}

// WriteJSON writes report as indented JSON.
func (report *Report) WriteJSON(output io.Writer) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(report)
}
