package node

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/consensus"
)

// standingOutFileName exists in the data directory while the member stands out of the lottery.
const standingOutFileName = "standing-out"

// lotterySetting implements api.Lottery.
type lotterySetting struct {
	path   string
	logger *slog.Logger
	engine *engineHandle

	// mutex keeps the file and the engine in the same state.
	mutex         sync.Mutex
	isStandingOut atomic.Bool
}

func (n *node) loadLotterySetting() (*lotterySetting, error) {
	setting := &lotterySetting{path: filepath.Join(n.config.DataDirectory, standingOutFileName), logger: n.logger, engine: n.engine}
	if _, err := os.Stat(setting.path); err == nil {
		setting.applySetting(true)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	n.server.AddLotteryRoute(setting)
	return setting, nil
}

func (setting *lotterySetting) applySetting(isStandingOut bool) {
	if setting.isStandingOut.Swap(isStandingOut) != isStandingOut {
		setting.logger.Info("lottery setting changed", "standing_out", isStandingOut)
		setting.engine.submitCall(func(engine *consensus.Engine, _ consensus.Instant) { engine.SetStandingOut(isStandingOut) })
	}
}

func (setting *lotterySetting) IsStandingOut() bool { return setting.isStandingOut.Load() }

func (setting *lotterySetting) SetStandingOut(isStandingOut bool) (err error) {
	setting.mutex.Lock()
	defer setting.mutex.Unlock()
	if isStandingOut {
		err = atomicfile.WriteFile(setting.path, nil, 0o644)
	} else if err = os.RemoveAll(setting.path); err == nil {
		err = atomicfile.SyncDirectory(filepath.Dir(setting.path))
	}
	if err != nil {
		return fmt.Errorf("store the lottery setting: %w", err)
	}
	setting.applySetting(isStandingOut)
	return nil
}
