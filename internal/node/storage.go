package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/node/members"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/storage/archive"
)

// ArchiveDirectoryName is the archive's directory inside the data directory.
const ArchiveDirectoryName = archive.DirectoryName

// lockDirectories keeps a second process away from both copies of the vote log.
func (n *node) lockDirectories() error {
	if err := os.MkdirAll(n.config.DataDirectory, 0o700); err != nil {
		return fmt.Errorf("create data directory: %w", err)
	}
	paths := n.config.GetVoteLogPaths()
	locked := paths[:]
	if n.config.Signer != nil {
		locked = locked[:1]
	}
	unlock, err := signer.LockDirectories(n.stateFiles, locked...)
	if err == nil {
		n.closers = append(n.closers, unlock)
	}
	return err
}

func (n *node) openVoteLogs() (copies [2]signer.File, err error) {
	for index, path := range n.config.GetVoteLogPaths() {
		if copies[index], err = n.environment.OpenVoteLog(path); err != nil {
			return copies, err
		}
		n.closers = append(n.closers, copies[index].Close)
	}
	return copies, nil
}

func (n *node) trackSetNumber() (err error) {
	n.handovers.ReportSetNumberError = func(err error) {
		n.logger.Error("member.set write failed; retrying; make the directory of vote_log_file writable", "error", err)
	}
	n.handovers.SetFaultHook(n.environment.FaultHook)
	n.handovers.WatchFiles(n.stateFiles)
	n.minSetNumber, err = n.handovers.TrackSetNumber(filepath.Dir(n.config.VoteLogFile))
	if readErr := n.handovers.SetNumberReadError; readErr != nil {
		n.logger.Warn("member.set is ignored, and the stored handovers count instead", "error", readErr)
	}
	return err
}

func (n *node) openSigner() error {
	if n.signerClient != nil {
		return nil
	}
	copies, err := n.openVoteLogs()
	if err != nil {
		return err
	}
	options := signer.Options{OwnerKey: n.identity.OwnerKey, FindKeys: n.identity.FindSetKeys, MinSetNumber: n.minSetNumber}
	closeRecordFiles, err := options.OpenRecordFiles(n.config.VoteLogFile)
	if err != nil {
		return err
	}
	n.closers = append(n.closers, closeRecordFiles, options.AttachMarkerFile(n.config.VoteLogFile, n.logger))
	if n.signer, err = signer.Open(n.getVerifier().NetworkID, n.identity.GetOnlineKeys(), copies, options); err != nil {
		return signer.DescribeLogError(err, n.config.GetVoteLogPaths())
	}
	n.closers = append(n.closers, n.signer.WatchFiles(n.stateFiles, n.config.GetVoteLogPaths(), n.environment.OpenVoteLog))
	if n.signer.IsLost() {
		n.logger.Warn("vote log is missing or damaged; this node votes again once a quorum of voting members has replied", "paths", n.config.GetVoteLogPaths())
	}
	return nil
}

func (n *node) openArchive() (err error) {
	options := archive.Options{NetworkID: n.getVerifier().NetworkID, RetainedBatchCount: n.config.RetainedBatchCount, VerifyCertificates: n.trust.VerifySignatures, Logger: n.logger}
	options.GenesisSetHash, options.Monitor = n.trust.GetVerifier(0).MemberSetHash, n.stateFiles
	if n.archive, err = n.environment.OpenArchive(filepath.Join(n.config.DataDirectory, ArchiveDirectoryName), options); err != nil {
		return err
	}
	n.closers = append(n.closers, n.archive.Close)
	return nil
}

func (n *node) restoreEngine() (err error) {
	stored := consensus.StoredState{Archive: n.archive, Seals: n.services.persistence.ListStoredSeals()}
	if stored.Checkpoint, err = n.archive.LoadCheckpoint(); err != nil {
		return err
	}
	if n.signer != nil {
		stored.Logged = n.signer.TakeLoggedRequests()
	}
	if err := n.engine.Engine.RestoreState(stored); err != nil {
		return fmt.Errorf("restore the state in %s: %w", n.config.DataDirectory, err)
	}
	return nil
}

// AcceptRisk makes a stopped node trust what is left of its vote log, so that it
// can help a stalled cluster to advance. The member may then contradict a vote
// that the log has lost, and so counts among the faulty members.
func AcceptRisk(configuration *config.Config, delivery *signer.RiskDelivery) error {
	if configuration.Signer != nil {
		return fmt.Errorf("the vote log is with the signer at %s: run recover there, with the signer's configuration", configuration.Signer.Address)
	}
	n := newNode(configuration, Environment{})
	return n.runSteps(n.lockDirectories, n.loadTrustStore, func() error {
		// A restored member may lack the handovers that list its keys.
		if err := n.identity.FindMember(); err != nil && (!errors.Is(err, members.ErrNotMember) || !n.identity.MayAwaitAdmission()) {
			return err
		}
		copies, err := n.openVoteLogs()
		if err != nil {
			return err
		}
		return delivery.AcceptRisk(copies, n.config.VoteLogFile)
	})
}

// addFileChecks returns a step that checks the state files during wait, which may last for days.
func (n *node) addFileChecks(ctx context.Context, wait func(context.Context) error) func() error {
	return func() error {
		var checks sync.WaitGroup
		defer checks.Wait()
		checkContext, cancel := context.WithCancel(ctx)
		defer cancel()
		checks.Go(func() { n.stateFiles.RunChecks(checkContext) })
		return wait(ctx)
	}
}
