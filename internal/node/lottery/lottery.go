// Package lottery stores whether a member stands out of the leader election.
package lottery

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/storage/statefile"
)

const (
	// standingOutFileName exists in the data directory while the member stands out of the lottery.
	standingOutFileName = "standing-out"
	// lotteryVersionFileName holds lotteryState.version in decimal. Only a node with a remote signer writes it.
	lotteryVersionFileName = "lottery-version"
)

// State is a setting with the version that orders it among those of the member's other nodes.
type State struct {
	version       uint64
	isStandingOut bool
}

// Transcode implements [codec.Value].
func (state *State) Transcode(c *codec.Codec) {
	c.Uint64(&state.version)
	c.Bool(&state.isStandingOut)
}

// Setting implements api.Lottery.
type Setting struct {
	path       string
	stateFiles *statefile.Monitor
	// versionPath is "" and publishState is nil without a remote signer.
	versionPath  string
	publishState func(State)
	clock        *core.Clock
	logger       *slog.Logger
	engine       *core.EngineHandle

	// mutex keeps the file and the engine in the same state.
	mutex         sync.Mutex
	version       uint64
	isStandingOut atomic.Bool
}

// Config holds the dependencies of a [Setting].
type Config struct {
	StateFiles    *statefile.Monitor
	Logger        *slog.Logger
	Clock         *core.Clock
	Engine        *core.EngineHandle
	DataDirectory string
	// PublishState passes a new setting to the other nodes of the member. It is nil without a remote signer.
	PublishState func(State)
}

func LoadSetting(config Config) (*Setting, error) {
	setting := &Setting{
		path: filepath.Join(config.DataDirectory, standingOutFileName), stateFiles: config.StateFiles, logger: config.Logger, engine: config.Engine, clock: config.Clock, publishState: config.PublishState,
	}
	if _, err := setting.stateFiles.ReadFile(setting.path); err == nil {
		setting.applySetting(true)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if config.PublishState != nil {
		setting.versionPath = filepath.Join(config.DataDirectory, lotteryVersionFileName)
		// With a missing or damaged file the version is 0, so the setting of any other node prevails.
		content, _ := setting.stateFiles.ReadFile(setting.versionPath)
		if version, err := strconv.ParseUint(string(content), 10, 63); err == nil {
			setting.version = version
		}
	}
	return setting, nil
}

func (setting *Setting) applySetting(isStandingOut bool) {
	if setting.isStandingOut.Swap(isStandingOut) != isStandingOut {
		setting.logger.Info("lottery setting changed", "standing_out", isStandingOut)
		setting.engine.SubmitCall(func(engine *consensus.Engine, _ consensus.Instant) { engine.SetStandingOut(isStandingOut) })
	}
}

// IsStandingOut reports whether the member announces no ticket, by its setting or for its gateway's silence.
func (setting *Setting) IsStandingOut() bool {
	return setting.isStandingOut.Load() || setting.IsGatewayAbsent()
}

func (setting *Setting) IsGatewayAbsent() bool { return setting.engine.IsGatewayAbsent.Load() }

func (setting *Setting) GetState() State {
	setting.mutex.Lock()
	defer setting.mutex.Unlock()
	return State{setting.version, setting.isStandingOut.Load()}
}

func (setting *Setting) SetStandingOut(isStandingOut bool) error {
	setting.mutex.Lock()
	defer setting.mutex.Unlock()
	// The clock orders the settings of nodes that have not heard from each other.
	return setting.storeStateLocked(State{max(setting.version+1, uint64(max(0, setting.clock.ReadInstant().GetUnixMillis()))), isStandingOut})
}

// AdoptState stores the setting of another node of this member if it is later. Among equal versions, standing out prevails.
func (setting *Setting) AdoptState(state State) error {
	setting.mutex.Lock()
	defer setting.mutex.Unlock()
	isLater := state.version > setting.version || state.version == setting.version && state.isStandingOut && !setting.isStandingOut.Load()
	if !isLater || state.version > math.MaxInt64/2 {
		return nil
	}
	return setting.storeStateLocked(state)
}

func (setting *Setting) storeStateLocked(state State) (err error) {
	if state.isStandingOut {
		err = setting.stateFiles.WriteFile(setting.path, nil, 0o644)
	} else {
		err = setting.stateFiles.RemoveFile(setting.path)
	}
	if err == nil {
		setting.applySetting(state.isStandingOut)
	}
	if err == nil && setting.versionPath != "" {
		err = setting.stateFiles.WriteFile(setting.versionPath, strconv.AppendUint(nil, state.version, 10), 0o644)
	}
	if err != nil {
		return fmt.Errorf("store the lottery setting: %w", err)
	}
	setting.version = state.version
	if setting.publishState != nil {
		setting.publishState(state)
	}
	return nil
}
