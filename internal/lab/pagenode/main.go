// Pagenode serves the real HTTP API and status page for a signed history of 300 members, so that
// browser tests need no 300 processes. It prints its URL, publishes one more batch for each line
// of standard input, and exits at its end.
//
// Usage: pagenode ARCHIVE_DIRECTORY
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/feed"
	"laketon.example/laketon/internal/feed/accused"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/archive"
)

const (
	memberCount                   = 300
	initialBatchCount, batchCount = 56, 60
	// Batch outageBatch follows outageRoundCount empty slots.
	outageBatch, outageRoundCount = 10, 3
	convictedMember               = 250
)

var absentMembers = []protocol.MemberID{217, convictedMember, 288}

func buildChain(network *testnet.Network) []*protocol.LeaderCertificate {
	return network.BuildChain(batchCount, func(header *protocol.Header) {
		apitest.FailRoundsBefore(network, outageBatch, outageRoundCount)(header)
		header.Convicted = protocol.NewBitmap(memberCount, convictedMember)
		if header.Batch > 3 {
			header.SealDigest = &header.ParentHash
		}
	})
}

func serveHistory(directory string) error {
	network := testnet.New(memberCount, 1, protocol.GetDefaultParameters())
	store, err := archive.Open(directory, archive.Options{NetworkID: network.Verifier.NetworkID})
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	var latest atomic.Pointer[protocol.Header]
	events := feed.New(network.Trust, store)
	server := api.NewServer(api.Config{
		Trust: network.Trust, GenesisDocument: apitest.BuildGenesis(network), Feed: events, Accused: accused.NewTable(network.Trust, events),
		GetStatus: func() api.NodeStatus {
			header := latest.Load()
			return api.NodeStatus{State: document.StateVoting, Batch: header.Batch, Round: header.Round + 1, PeerCount: memberCount - 1 - len(absentMembers)}
		},
	})
	server.AddPageRoutes(api.OverviewSource{
		IsLinked:      func(id protocol.MemberID) bool { return !slices.Contains(absentMembers, id) },
		ListNonvoters: func() []protocol.MemberID { return absentMembers },
		ReadWallClock: func() time.Time { return time.UnixMilli(latest.Load().TimeUnixMillis + 100) },
	})
	input := bufio.NewScanner(os.Stdin)
	for index, certificate := range buildChain(network) {
		if index == initialBatchCount {
			go func() { log.Fatal(server.Serve(context.Background(), listener)) }()
			fmt.Printf("http://%s\n", listener.Addr())
		}
		if index >= initialBatchCount && !input.Scan() {
			break
		}
		header := &certificate.Header
		latest.Store(header)
		events.PublishCertificate(certificate)
		events.RecordWait(header.Batch, network.Verifier.ComputeSlotStart(header.TimeUnixMillis), time.Duration(40+header.ParentHash[0]/8)*time.Millisecond)
		err = errors.Join(err, store.PutCertificate(certificate))
	}
	return errors.Join(err, store.Close())
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("expected one argument, the archive directory")
	}
	if err := serveHistory(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}
