//go:build cgo && unix

package cli

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// devnetProofWait covers the batches after an entry that its proof needs, also if some are void.
const devnetProofWait = 30 * time.Second

func connectMemberGateway(trust *protocol.TrustStore, member devnet.Member) (*client.Gateway, error) {
	nodes, err := client.New(trust, member.APIURL)
	if err != nil {
		return nil, err
	}
	token, err := config.LoadToken(member.TokenFile)
	if err != nil {
		return nil, err
	}
	return nodes.NewGateway(member.GatewayURL, token)
}

// settleEntry posts run.entryText at the gateway of sender, and verifies the proof that the gateway of reader serves.
func (run *devnetRun) settleEntry(ctx context.Context, trust *protocol.TrustStore, sender, reader devnet.Member) error {
	senderGateway, err := connectMemberGateway(trust, sender)
	if err != nil {
		return err
	}
	readerGateway, err := connectMemberGateway(trust, reader)
	if err != nil {
		return err
	}
	firstAttemptBatch, err := senderGateway.WaitForNextBatch(ctx)
	if err != nil {
		return err
	}
	posted, postedAt := document.PostedEntry{Key: rand.Text(), Data: []byte(run.entryText)}, time.Now()
	request := document.EntriesRequest{Entries: []document.PostedEntry{posted}, FirstAttemptBatch: &firstAttemptBatch}
	states, err := senderGateway.PostEntries(ctx, request)
	if err != nil {
		return fmt.Errorf("post the entry at %s: %w", sender.Name, err)
	}
	batch, index := *states[0].Batch, *states[0].Index
	run.progress.Printf("the entry of %s is final in batch %d after %s", sender.Name, batch, time.Since(postedAt).Round(time.Millisecond))
	proof, err := readerGateway.GetProof(ctx, batch, index, devnetProofWait)
	if err != nil {
		return fmt.Errorf("get the proof of batch=%d index=%d from %s: %w", batch, index, reader.Name, err)
	}
	run.progress.Printf("%s serves a valid proof of %q", reader.Name, []byte(proof.Data))
	return nil
}
