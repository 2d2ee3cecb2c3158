// Package scenario reads the description of a fault run and resolves it, from its seed alone, into a [Plan].
package scenario

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/load"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// Duration is a string such as "1.5s" in JSON.
type Duration = history.Duration

// Scenario is the content of a scenario file.
type Scenario struct {
	Name        string `json:"-"`
	Description string `json:"description"`
	MemberCount int    `json:"members"`
	// HostCount, if set, requires that many machines and defines the groups host-0, host-1 and so on.
	HostCount  int                 `json:"hosts"`
	Seed       uint64              `json:"seed"`
	Duration   Duration            `json:"duration"`
	Parameters protocol.Parameters `json:"parameters"`
	Liars      Liars               `json:"liars"`
	Groups     []Group             `json:"groups"`
	Network    Network             `json:"network"`
	Regions    []RegionPair        `json:"regions"`
	Clocks     []Clock             `json:"clocks"`
	// Signers selects members whose keys and vote log are in a signer process.
	Signers Selector `json:"signers"`
	// NoFsync selects members that never sync their vote logs.
	NoFsync      Selector      `json:"no_fsync"`
	Load         load.Config   `json:"load"`
	Faults       []Fault       `json:"faults"`
	Expectations []Expectation `json:"expect"`
	// IsPipelined sets pipelined_round in each node and signer.
	IsPipelined bool `json:"pipelined_round"`
	// Gateways is nil in a run without them.
	Gateways *Gateways `json:"gateways"`
	// Exercises names the promises for which a run must have a case.
	Exercises []string `json:"exercises"`
}

// Liars describes the coalition, whose members are drawn at random.
type Liars struct {
	Count int `json:"count"`
	// Behaviours are in force from the first start, until a fault replaces them.
	Behaviours []string `json:"behaviours"`
	// IsDead never starts the liars' processes.
	IsDead bool `json:"dead"`
	// FloodRate is in frames per second for each liar. 0 selects the adversary's default.
	FloodRate int `json:"flood_rate"`
	// MisstatesSite lists each liar in the genesis under the site that follows its real one.
	MisstatesSite bool `json:"misstate_site"`
}

// Clock is a wall clock error that is present from the first start. Its fields are those of a clock step.
type Clock struct {
	Target Selector `json:"target"`
	Offset Duration `json:"offset"`
	Spread Duration `json:"spread"`
}

// Expectation is a limit for the checker, whose members can be given as Target.
type Expectation struct {
	history.Expectation
	Target Selector `json:"target"`
}

// Load reads the scenario file at path. [Scenario.BuildPlan] validates its values.
func Load(path string) (*Scenario, error) {
	content, err := config.ReadDocumentFile(path)
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	scenario, err := Parse(strings.TrimSuffix(filepath.Base(path), ".json"), content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return scenario, nil
}

// unsetSealLag stands for the default of the format version, which an override can replace.
const unsetSealLag = ^uint32(0)

// Parse decodes a scenario file, and refuses unknown keys.
func Parse(name string, content []byte) (*Scenario, error) {
	content = document.DecodeText(content)
	scenario := &Scenario{Name: name, Parameters: protocol.GetDefaultParameters()}
	scenario.Parameters.Format, scenario.Parameters.RoundLeadMillis = protocol.DefaultFormat, unsetLeadMillis
	scenario.Parameters.SealLag = unsetSealLag
	err := decodeStrictly(content, scenario)
	if syntaxError, isSyntaxError := errors.AsType[*json.SyntaxError](err); isSyntaxError {
		return nil, fmt.Errorf("line %d: %w", 1+bytes.Count(content[:syntaxError.Offset], []byte("\n")), err)
	} else if err != nil {
		return nil, err
	}
	return scenario, nil
}

func decodeStrictly(content []byte, value any) error {
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("text follows the JSON value, expected the end of the file")
	}
	return nil
}
