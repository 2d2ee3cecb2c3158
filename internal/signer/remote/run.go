package remote

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/signer/guard"
	"laketon.example/laketon/internal/storage/handoverlog"
	"laketon.example/laketon/internal/storage/statefile"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/version"
)

const (
	// checkpointFileName is in the data directory. The file holds a SHA-256 checksum and an encoded chain.
	checkpointFileName  = "signer.checkpoint"
	maintenanceInterval = 100 * time.Millisecond
)

// Environment is how a signer reaches the outside world. A nil field selects the operating system's facility.
type Environment struct {
	Logger        *slog.Logger
	ReadWallClock func() time.Time
	OpenVoteLog   func(path string) (signer.File, error)
}

// process holds the files of a signer.
type process struct {
	Environment
	config     *config.SignerConfig
	trust      *protocol.TrustStore
	handovers  *handoverlog.Log
	keyring    *guard.Keyring
	copies     [2]signer.File
	stateFiles *statefile.Monitor
	closers    []func() error
	channel    config.ChannelReloader

	credentialReads singleflight.Group

	// keysMutex orders the reads of the key file, and guards onlineKeys and keys, which have the same order.
	keysMutex  sync.Mutex
	onlineKeys []*signer.OnlineKeys
	keys       []keyDescription
	// minSetNumber is a member set that took office before this start.
	minSetNumber uint32
}

// Run runs the signer that configuration describes until ctx ends, or until its vote log fails.
func Run(ctx context.Context, configuration *config.SignerConfig, environment Environment) error {
	p := newProcess(configuration, environment)
	return p.runSteps(p.lockDirectories, p.loadTrustStore, p.loadKeys, p.checkLogOwner, p.openVoteLogs, func() error { return p.serveNodes(ctx) })
}

// AcceptRisk is [signer.AcceptRisk] for the vote log of a stopped signer.
func AcceptRisk(configuration *config.SignerConfig, delivery *signer.RiskDelivery) error {
	p := newProcess(configuration, Environment{})
	return p.runSteps(p.lockDirectories, p.openVoteLogs, func() error { return delivery.AcceptRisk(p.copies, p.config.VoteLogFile) })
}

func newProcess(configuration *config.SignerConfig, environment Environment) *process {
	environment.Logger = cmp.Or(environment.Logger, slog.Default())
	if environment.ReadWallClock == nil {
		environment.ReadWallClock = time.Now
	}
	if environment.OpenVoteLog == nil {
		environment.OpenVoteLog = signer.OpenLogFile
	}
	return &process{Environment: environment, config: configuration, stateFiles: statefile.NewMonitor(environment.Logger)}
}

// runSteps runs steps until one fails, then closes what they opened in reverse order.
func (p *process) runSteps(steps ...func() error) (err error) {
	for index := 0; index < len(steps) && err == nil; index++ {
		err = steps[index]()
	}
	for _, closeResource := range slices.Backward(p.closers) {
		err = errors.Join(err, closeResource())
	}
	return err
}

func (p *process) lockDirectories() error {
	if err := atomicfile.MakeDirectory(p.config.DataDirectory, 0o700); err != nil {
		return fmt.Errorf("create data directory: %w", err)
	}
	paths := p.config.GetVoteLogPaths()
	unlock, err := signer.LockDirectories(p.stateFiles, paths[:]...)
	if err == nil {
		p.closers = append(p.closers, unlock)
	}
	return err
}

func (p *process) openVoteLogs() (err error) {
	for index, path := range p.config.GetVoteLogPaths() {
		if p.copies[index], err = p.OpenVoteLog(path); err != nil {
			return err
		}
		p.closers = append(p.closers, p.copies[index].Close)
	}
	return nil
}

func (p *process) loadTrustStore() error {
	genesis, err := config.LoadGenesis(p.config.GenesisFile)
	if err != nil {
		return err
	}
	if err := signer.CheckLogNetwork(genesis.NetworkID, p.config.GetVoteLogPaths()); err != nil {
		return err
	}
	secret, err := p.config.Unlocker.LoadValidationSecret(p.config.KeyFile)
	if err != nil {
		return err
	}
	if p.handovers, p.trust, err = handoverlog.OpenWithGenesis(p.config.DataDirectory, secret, genesis); err != nil {
		return fmt.Errorf("%s: %w", p.config.GenesisFile, err)
	}
	p.handovers.WatchFiles(p.stateFiles)
	if p.minSetNumber, err = p.handovers.TrackSetNumber(filepath.Dir(p.config.VoteLogFile)); err != nil {
		return err
	}
	if err := p.handovers.SetNumberReadError; err != nil {
		p.Logger.Warn("member.set is ignored, and the stored handovers count instead", "error", err)
	}
	p.keyring = guard.NewKeyring(p.trust, nil)
	return nil
}

func (p *process) loadKeys() error {
	generations, err := p.config.Unlocker.LoadOnlineKeys(p.config.KeyFile)
	if err != nil {
		return err
	}
	var onlineKeys []*signer.OnlineKeys
	var descriptions []keyDescription
	for _, generation := range generations[max(0, len(generations)-maxGenerationCount):] {
		keys := signer.NewOnlineKeys(generation.Seeds)
		certificate, err := transport.BuildCertificate(keys.GetLinkSigner())
		if err != nil {
			return err
		}
		onlineKeys, descriptions = append(onlineKeys, keys), append(descriptions, keyDescription{generation.KeySequence, keys.GetIdentityKey(), string(certificate)})
	}
	// A generation that the file has lost can be in office until a rotation takes effect.
	for index, held := range slices.Backward(p.onlineKeys) {
		isInFile := slices.ContainsFunc(onlineKeys, func(read *signer.OnlineKeys) bool { return read.GetPublicKeys() == held.GetPublicKeys() })
		if !isInFile && len(onlineKeys) < maxGenerationCount {
			onlineKeys, descriptions = slices.Insert(onlineKeys, 0, held), slices.Insert(descriptions, 0, p.keys[index])
		}
	}
	p.keyring.SetKeys(onlineKeys)
	p.onlineKeys, p.keys = onlineKeys, descriptions
	return nil
}

// checkLogOwner keeps the signer of a joiner from signing its readiness with a log that it could not open after its admission.
func (p *process) checkLogOwner() error {
	return config.CheckVoteLogOwner(p.config.KeyFile, p.config.GetVoteLogPaths(), func(identityKey protocol.PublicKey) bool {
		return slices.ContainsFunc(p.onlineKeys, func(keys *signer.OnlineKeys) bool { return keys.GetIdentityKey() == identityKey })
	})
}

// checkApplicant also refuses a lost log, which needs a receipt. The new set may be unable to certify one without this member.
func (p *process) checkApplicant(identityKey protocol.PublicKey, expected *protocol.KeyChecksums, needsMarker bool) error {
	p.keysMutex.Lock()
	defer p.keysMutex.Unlock()
	for _, keys := range p.onlineKeys {
		if paths := p.config.GetVoteLogPaths(); keys.GetIdentityKey() == identityKey {
			return cmp.Or(config.CheckApplicant(keys, expected, needsMarker, p.config.KeyFile, paths), signer.CheckLogComplete(paths))
		}
	}
	return signer.ErrKeysMissing
}

// listKeys reads the key file again, because a node asks only at the start of a process or lease, and while keys are missing.
func (p *process) listKeys() []keyDescription {
	p.keysMutex.Lock()
	defer p.keysMutex.Unlock()
	if err := p.loadKeys(); err != nil {
		p.Logger.Error("could not read key_file again; its previous content stays in use", "error", err)
	}
	return p.keys
}

func (p *process) openLog(options signer.Options) (*signer.Signer, error) {
	closeRecordFiles, err := options.OpenRecordFiles(p.config.VoteLogFile)
	if err != nil {
		return nil, err
	}
	options.MinSetNumber = p.minSetNumber
	p.closers = append(p.closers, closeRecordFiles, options.AttachMarkerFile(p.config.VoteLogFile, p.Logger))
	log, err := signer.Open(p.trust.GetLatestVerifier().NetworkID, nil, p.copies, options)
	if err != nil {
		return nil, signer.DescribeLogError(err, p.config.GetVoteLogPaths())
	}
	p.closers = append(p.closers, log.WatchFiles(p.stateFiles, p.config.GetVoteLogPaths(), p.OpenVoteLog))
	if log.IsLost() {
		p.Logger.Warn("vote log is missing or damaged; this signer votes again once the network has certified a nonce of its own", "paths", p.config.GetVoteLogPaths())
	}
	return log, nil
}

// syncHandovers reports a failure as [signer.ErrLogFull], because no statement is logged until it succeeds.
func (p *process) syncHandovers() error {
	if err := p.handovers.Sync(); err != nil {
		return fmt.Errorf("%w: %w", signer.ErrLogFull, err)
	}
	return nil
}

func (p *process) getCheckpointPath() string {
	return filepath.Join(p.config.DataDirectory, checkpointFileName)
}

// loadCheckpoint returns nil unless the file is intact. The vote log and the node hold the certificates too.
func (p *process) loadCheckpoint() []byte {
	content, err := p.stateFiles.ReadFile(p.getCheckpointPath())
	chain := content[min(len(content), sha256.Size):]
	if checksum := sha256.Sum256(chain); bytes.HasPrefix(content, checksum[:]) {
		return chain
	}
	if !errors.Is(err, fs.ErrNotExist) {
		p.Logger.Warn("ignored a damaged checkpoint", "path", p.getCheckpointPath(), "error", err)
	}
	return nil
}

func (p *process) saveCheckpoint(chain []byte) error {
	if err := p.handovers.Sync(); err != nil {
		return err
	}
	checksum := sha256.Sum256(chain)
	return p.stateFiles.WriteFile(p.getCheckpointPath(), append(checksum[:], chain...), 0o644)
}

// loadTLSConfig reads the files for each connection, so that a renewed or withdrawn certificate needs no restart.
func (p *process) loadTLSConfig(*tls.ClientHelloInfo) (*tls.Config, error) {
	tlsConfig, err := p.channel.LoadTLSConfig(p.config.Channel, p.Logger)
	if err == nil {
		tlsConfig.NextProtos = listProtocolNames(p.trust.GetLatestVerifier().NetworkID)
	}
	return tlsConfig, err
}

func (p *process) serveNodes(parent context.Context) error {
	if _, err := p.loadTLSConfig(nil); err != nil {
		return err
	}
	startTime := time.Now()
	rules, err := guard.New(guard.Config{
		Keyring: p.keyring, SyncHandovers: p.syncHandovers, OpenLog: p.openLog, Checkpoint: p.loadCheckpoint(),
		IsPipelined: p.config.IsPipelined,
		ReadClocks: func() local.Instant {
			return local.Instant{Monotonic: time.Since(startTime), UnixNanos: p.ReadWallClock().UnixNano()}
		},
	})
	if err != nil {
		return err
	}
	seals, err := openDurablePage(p.config.DataDirectory, p.stateFiles)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", p.config.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen_address=%q: %w; expected a free port on an address of this machine", p.config.ListenAddress, err)
	}
	ctx, stop := context.WithCancelCause(parent)
	defer stop(nil)
	s := &server{
		logger: p.Logger, trust: p.trust, keyring: p.keyring, listKeys: p.listKeys, checkApplicant: p.checkApplicant, readWallClock: p.ReadWallClock, stopProcess: stop, guard: rules,
		checkCredentials: p.checkCredentials, refusalWarnings: rate.Sometimes{Interval: warningInterval}, handshakeWarnings: rate.Sometimes{Interval: warningInterval},
		lease: lease{changedAt: time.Now(), progress: rules.GetProgress()}, sessions: make(map[*contender]*serverSession), seals: seals,
	}
	if content := seals.content.Load(); content != nil {
		s.boards[TopicMember].putPage(nil, SealsPage, *content)
	}
	if summary := rules.BuildSummary(); summary.IsRiskAccepted() && summary.GetFloor() != (signer.Position{}) {
		certificates := p.channel.ListTrustedCertificates()
		s.restorationWarnings.Interval, s.lease.restoration = warningInterval, &restoration{certificates, slices.Clone(certificates), s.lease.progress.Batch}
	}
	p.Logger.Info("signer started", "network_id", p.trust.GetLatestVerifier().NetworkID, "listen_address", listener.Addr(), "version", version.ReadBuild().Version)
	var maintenance sync.WaitGroup
	maintenance.Go(func() { p.stateFiles.RunChecks(ctx) })
	maintenance.Go(func() { p.runMaintenance(ctx, s) })
	maintenance.Go(func() { seals.runWriter(ctx, p.Logger) })
	s.acceptNodes(ctx, listener, &tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: p.loadTLSConfig})
	if maintenance.Wait(); errors.Is(context.Cause(ctx), signer.ErrLogFailed) {
		return context.Cause(ctx)
	}
	return nil
}

// runMaintenance lets the guard notice a pause, and stores its checkpoints away from the path of a vote.
func (p *process) runMaintenance(ctx context.Context, s *server) {
	var writer sync.WaitGroup
	defer writer.Wait()
	var writing sync.Mutex
	for channels.WaitForDelay(ctx, maintenanceInterval) {
		s.guardMutex.Lock()
		if s.guard.ReadClocks(); writing.TryLock() {
			chain, release := s.guard.TakeCheckpoint()
			writer.Go(func() {
				defer writing.Unlock()
				if chain != nil && p.retryCheckpoint(ctx, chain) {
					release()
				}
			})
		}
		s.guardMutex.Unlock()
	}
}

// retryCheckpoint reports whether chain became durable before ctx ended.
func (p *process) retryCheckpoint(ctx context.Context, chain []byte) bool {
	err := p.saveCheckpoint(chain)
	if err != nil {
		p.Logger.Error("checkpoint write failed; this signer stops voting when its vote log is full", "error", err)
	}
	for err != nil && channels.WaitForDelay(ctx, time.Second) {
		err = p.saveCheckpoint(chain)
	}
	return err == nil
}
