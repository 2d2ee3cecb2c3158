// Package member runs the product's node in an environment that injects faults, and makes it a liar if its scenario says so.
package member

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/hosttuning"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/scenario"
	"laketon.example/laketon/internal/lab/wan"
	"laketon.example/laketon/internal/node"
	"laketon.example/laketon/internal/protocol"
)

// ReloadSignal makes a member read its settings file again. A process that has not yet installed
// its handler ignores this signal, and reads the file afterwards.
const ReloadSignal = syscall.SIGWINCH

// Settings is the content of the file that all members of one machine share.
type Settings struct {
	scenario.Setup
	// HistoryDirectory gets a subdirectory for each member.
	HistoryDirectory string `json:"history_directory"`
	// HasRouter means that a router applies the bursts, the two-way partitions and blocked UDP. Otherwise the members do.
	HasRouter bool `json:"has_router"`
	// Bursts is zero if HasRouter is set.
	Bursts wan.Bursts `json:"bursts"`
	// ShippedMembers, in ascending order, run a laketon binary at some time, and so know no frame of the lab.
	ShippedMembers []protocol.MemberID `json:"shipped_members"`

	// Only the following fields change during a run. IsMeasuring is set while the timeline runs.
	IsMeasuring bool `json:"measuring"`
	// Faults holds the faults in force, oldest first.
	Faults []scenario.Occurrence `json:"faults"`
}

func loadSettings(path string) (*Settings, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read settings: %w", err)
	}
	settings := new(Settings)
	if err := json.Unmarshal(content, settings); err != nil {
		return nil, fmt.Errorf("decode settings %s: %w", path, err)
	}
	return settings, nil
}

// Options holds the arguments of [Run].
type Options struct {
	SettingsFile, ConfigFile string
	ID                       protocol.MemberID
	// IsSecondProcess listens on other ports, because the member's first process has the configured ones.
	IsSecondProcess bool
	// StandbyAddress is the peer address of a second process that has a host of its own and shares a signer.
	StandbyAddress string
	// SignerConfigFile, if set, runs the member's signer in place of its node.
	SignerConfigFile string
}

type member struct {
	id                       protocol.MemberID
	settings                 *Settings
	config                   *config.Config
	genesis                  *protocol.Genesis
	networkID, memberSetHash protocol.Hash
	logger                   *slog.Logger
	lifetime                 context.Context
	history                  *history.Writer
	conditions               atomic.Pointer[conditions]
	frames                   frameCounter
}

// Run runs one member until ctx ends.
func Run(ctx context.Context, options Options) (err error) {
	reloads := make(chan os.Signal, 1)
	signal.Notify(reloads, ReloadSignal)
	defer signal.Stop(reloads)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m := &member{id: options.ID, lifetime: ctx}
	if err := m.loadFiles(options); err != nil {
		return err
	}
	m.conditions.Store(computeConditions(m.settings, m.id))
	go m.reloadConditions(reloads, options.SettingsFile)
	if options.SignerConfigFile != "" {
		return m.runSigner(options.SignerConfigFile)
	}

	if !m.isLiar(m.id) {
		source := fmt.Sprintf("member-%d", m.id)
		if options.IsSecondProcess {
			source += "-second"
		}
		directory := filepath.Join(m.settings.HistoryDirectory, source)
		if m.history, err = history.CreateWriter(directory, source); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, m.history.Close()) }()
		go m.watchConditions(func(current *conditions) { m.setMeasuring(current.isMeasuring) })
		defer m.setMeasuring(false)
		if !options.IsSecondProcess && m.config.Signer == nil {
			if err := m.auditVoteLog(m.config.GetVoteLogPaths(), directory); err != nil {
				return fmt.Errorf("compare the vote log with the sent statements: %w", err)
			}
		}
	}
	host, err := hosttuning.ReadSettings()
	if err != nil {
		return err
	}
	environment := node.Environment{Host: host, Logger: m.logger, ReadWallClock: m.readWallClock, OpenNetwork: m.openNetwork}
	environment.OpenArchive, environment.FaultHook = m.openArchive, m.injectDiskFault
	if slices.Contains(m.settings.FaultyDiskMembers, m.id) {
		environment.OpenVoteLog = m.openVoteLog
	}
	return node.Run(ctx, m.config, environment)
}

func (m *member) loadFiles(options Options) (err error) {
	if m.settings, err = loadSettings(options.SettingsFile); err != nil {
		return err
	}
	if m.config, err = config.Load(options.ConfigFile); err != nil {
		return err
	}
	m.logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: m.config.LogLevel}))
	genesis, err := config.LoadGenesis(m.config.GenesisFile)
	if err != nil {
		return err
	}
	if int(m.id) >= len(genesis.Members) {
		return fmt.Errorf("id=%d, expected less than %d", m.id, len(genesis.Members))
	}
	m.genesis = genesis.GetDecoded()
	m.networkID, m.memberSetHash = genesis.NetworkID, m.genesis.MemberSet.ComputeHash()
	if options.IsSecondProcess {
		return m.prepareSecondProcess(options.StandbyAddress)
	}
	return nil
}

func (m *member) reloadConditions(reloads <-chan os.Signal, settingsFile string) {
	for {
		select {
		case <-m.lifetime.Done():
			return
		case <-reloads:
		}
		settings, err := loadSettings(settingsFile)
		if err != nil {
			panic(err) // A member that ran on without its faults would make the run pass for nothing.
		}
		m.applySettings(settings)
	}
}

func (m *member) applySettings(settings *Settings) {
	close(m.conditions.Swap(computeConditions(settings, m.id)).replaced)
}

// watchConditions calls apply with the current conditions, and again after each change, until the member stops.
func (m *member) watchConditions(apply func(*conditions)) {
	for m.lifetime.Err() == nil {
		current := m.conditions.Load()
		apply(current)
		select {
		case <-m.lifetime.Done():
		case <-current.replaced:
		}
	}
}

func (m *member) readWallClock() time.Time { return time.Now().Add(m.conditions.Load().clockOffset) }

func (m *member) isLiar(id protocol.MemberID) bool {
	_, isFound := slices.BinarySearch(m.settings.Liars, id)
	return isFound
}
