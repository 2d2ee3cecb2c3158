package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/membership"
	"laketon.example/laketon/internal/node/members"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/overflowlog"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

// loadOrAwaitIdentity is FindMember for a node that may have to learn its member set from its peers.
func (n *node) loadOrAwaitIdentity(ctx context.Context) error {
	err := n.identity.FindMember()
	if !errors.Is(err, members.ErrNotMember) || !n.identity.MayAwaitAdmission() {
		return err
	}
	return n.awaitAdmission(ctx)
}

// awaitAdmission queries the members until a member set, current or named, holds this node's keys.
// Meanwhile it answers their queries for its readiness.
func (n *node) awaitAdmission(ctx context.Context) error {
	// A node that would fail to start once its set is named must not sign its readiness.
	directory := filepath.Join(n.config.DataDirectory, ArchiveDirectoryName)
	unlockArchive, err := archive.LockDirectory(n.stateFiles, directory)
	if err != nil {
		return fmt.Errorf("%s: %w", directory, err)
	}
	defer func() { _ = unlockArchive() }()
	if n.signerClient == nil {
		if _, err := n.openVoteLogs(); err != nil {
			return err
		}
	}
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	service, err := members.NewJoiningService(n.buildMembersConfig(nil, n.newSpaceCheck()), stop)
	if err != nil {
		return err
	}
	if err := n.fetchHandovers(ctx, service); err != nil {
		return err
	}
	n.hasAwaitedAdmission = true
	peerListener, err := listenTCP("peer_listen_address", n.config.PeerListenAddress)
	if err != nil {
		return err
	}
	defer func() { _ = peerListener.Close() }()
	listeners, apiURL, err := n.listenForClients()
	if err != nil {
		return err
	}
	n.logger.Warn("no known member set has this node's keys; it waits until one does", "key_file", n.identity.Source, "api", apiURL)
	var group errgroup.Group
	group.Go(func() error {
		defer stop()
		return n.newWaitingServer().ServeListeners(waiting, listeners)
	})
	group.Go(func() error {
		transport.ServeQueries(waiting, peerListener, n.descriptors.AnonymousCount, n.getVerifier().NetworkID, func(callerHost string, encoded []byte) []byte {
			request, err := wire.DecodeQuery(encoded)
			if err != nil {
				return nil
			}
			return service.AnswerQuery(callerHost, request)
		})
		return nil
	})
	service.RunManager(waiting)
	if err := errors.Join(group.Wait(), retryWhileDiskFull(ctx, n.logger, n.handovers.Sync)); err != nil || n.identity.ID != membership.NoMember {
		return err
	}
	return errStopped
}

// retryWhileDiskFull returns the first result of write that is no lack of space, or errStopped once ctx has ended.
func retryWhileDiskFull(ctx context.Context, logger *slog.Logger, write func() error) error {
	warnings := rate.Sometimes{Interval: 10 * time.Second}
	for {
		err := write()
		if !overflowlog.IsDiskFullError(err) {
			return err
		}
		warnings.Do(func() {
			logger.Error("the disk is full; this node starts once it has room", "error", err)
		})
		if !channels.WaitForDelay(ctx, time.Second) {
			return errStopped
		}
	}
}

func (n *node) newWaitingServer() *api.Server {
	return api.NewStatusOnlyServer(n.buildAPIConfig(func() api.NodeStatus {
		return api.NodeStatus{State: document.StateRecovering, Reason: string(consensus.ReasonNotMember), Member: membership.NoMember, IsCatchingUp: true}
	}))
}

// newSpaceCheck returns a function that reports whether the data directory can take the files which an admitted node creates.
func (n *node) newSpaceCheck() func() bool {
	warnings := rate.Sometimes{Interval: 10 * time.Second}
	return func() bool {
		_, err := checkDirectory(n.config.DataDirectory, false)
		if err != nil {
			warnings.Do(func() { n.logger.Warn("this node does not sign its readiness", "error", err) })
		}
		return err == nil
	}
}
