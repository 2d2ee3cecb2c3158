// This program uses the Go API as the documentation and the example of the first release did.
// It must keep compiling and running unchanged.
//
// Usage: program GENESIS TOKEN_FILE URL_OF_MEMBER_0 [URL...]
package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"time"

	"laketon.example/laketon/client"
	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/document"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	var self protocol.MemberID
	var digest protocol.Hash = sha256.Sum256(nil)
	var trust *protocol.TrustStore = requireValue(requireValue(document.ParseGenesis(requireValue(os.ReadFile(os.Args[1])))).NewTrustStore())
	nodes := requireValue(client.New(trust, os.Args[3:]...))
	nodes.Token, nodes.AllowsCleartextToken = string(requireValue(os.ReadFile(os.Args[2]))), false
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	nodes.HTTPClient.Transport = &http.Transport{Protocols: &protocols}
	if _, err := nodes.GetInterval(); !errors.Is(err, client.ErrNoRecentTime) {
		panic(err)
	}
	go nodes.RefreshTime(ctx, nil)

	requireValue(nodes.GetStatus(ctx))
	requireValue(nodes.GetTime(ctx))
	requireValue(nodes.StampDigests(ctx, digest))
	requireValue(nodes.ListEvidence(ctx))
	interval := requireValue(nodes.GetInterval())
	var latest *document.Certificate = requireValue(nodes.GetLatestBatch(ctx))
	requireValue(nodes.GetBatch(ctx, latest.Batch))
	requireValue(nodes.GetRound(ctx, latest.Round))
	requireValue(nodes.GetBatchAt(ctx, time.UnixMilli(latest.TimeUnixMillis)))
	fmt.Println(interval.Earliest, interval.Latest, latest.HeaderHash, latest.FormatSummary())

	var sealed *document.Seal
	errSealed := errors.New("sealed")
	err := nodes.Watch(ctx, client.WatchOptions{FromBatch: latest.Batch + 4}, func(event client.Event) error {
		if sealed = event.Seal; sealed != nil && sealed.Status != document.SealVoid && sealed.CoversDigest(digest) {
			return errSealed
		}
		if event.Certificate != nil && event.Certificate.Leader == self {
			if isCurrent, _ := nodes.ConfirmCurrent(ctx, event.Certificate); isCurrent {
				_, _ = nodes.SealBatch(ctx, event.Certificate.Batch, digest)
			}
		}
		return nil
	})
	if !errors.Is(err, errSealed) {
		panic(err)
	}
	requireValue(nodes.WaitForSeal(ctx, sealed.Batch))
	saved := document.EncodeIndented(requireValue(nodes.GetSeal(ctx, sealed.Batch)))
	if seal := requireValue(document.VerifySeal(trust, saved)); seal.Status != document.SealSealed {
		panic(seal.Status)
	}
}
