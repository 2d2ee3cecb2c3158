package runner

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/runkeys"
	"laketon.example/laketon/internal/lab/scenario"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

const (
	resubmitInterval = 500 * time.Millisecond
	changeLifetime   = 48 * time.Hour
)

// startMemberChange submits each rotation on its member's machine, and any other change on that of the first honest member.
func (r *runner) startMemberChange(ctx context.Context, fault *scenario.Occurrence) {
	change := &history.Change{Parameters: fault.Parameters}
	switch fault.Action {
	case scenario.ActionRotateKeys:
		for _, s := range r.supervisors {
			if fault.HasMember(s.entry.ID) {
				r.startSubmission(ctx, &history.Change{Rotating: []protocol.MemberID{s.entry.ID}}, s.submitRotation)
			}
		}
		return
	case scenario.ActionRemove:
		change.Leaving = fault.Members
	case scenario.ActionReinstate:
		change.Reinstated = fault.Members
	}
	if r.isLocal(r.listHonestMembers()[0]) {
		r.startSubmission(ctx, change, func(ctx context.Context, nodeClient *client.Client) error {
			return r.submitChange(ctx, nodeClient, change)
		})
	}
}

type submitFunc func(context.Context, *client.Client) error

// startSubmission records change, and tries this machine's honest members in turn until one accepts it.
func (r *runner) startSubmission(ctx context.Context, change *history.Change, submit submitFunc) {
	r.history.WriteRecord(history.Record{Change: change})
	honest := slices.DeleteFunc(slices.Clone(r.supervisors), func(s *supervisor) bool { return s.entry.IsByzantine })
	r.clients.Go(func() {
		for attempt := 0; ; attempt++ {
			err := r.submitAtMember(ctx, honest[attempt%len(honest)].entry, submit)
			if err == nil {
				return
			}
			if devnet.SleepFor(ctx, resubmitInterval) != nil {
				r.Progress.Printf("no member accepted the change %+v: %v", *change, err)
				return
			}
		}
	})
}

func (r *runner) submitAtMember(ctx context.Context, entry devnet.Member, submit submitFunc) error {
	nodeClient, err := client.New(r.trust, entry.APIURL)
	if err != nil {
		return err
	}
	nodeClient.AllowsCleartextToken = true
	if nodeClient.Token, err = config.LoadToken(entry.TokenFile); err != nil {
		return err
	}
	if err := nodeClient.FollowHandovers(ctx); err != nil {
		return err
	}
	return submit(ctx, nodeClient)
}

func (r *runner) submitChange(ctx context.Context, nodeClient *client.Client, requested *history.Change) error {
	verifier := r.trust.GetLatestVerifier()
	change := &protocol.ApprovedChange{Change: protocol.Change{
		NetworkID: verifier.NetworkID, ChangeCounter: verifier.MemberSet.ChangeCounter, ExpiryUnixMillis: r.Start.Add(changeLifetime).UnixMilli(),
		Leaving: requested.Leaving, Reinstated: requested.Reinstated,
	}}
	if parameters := requested.MergeParameters(verifier.MemberSet.Parameters); parameters != verifier.MemberSet.Parameters {
		change.Parameters = &parameters
	}
	for _, approver := range verifier.MemberSet.Members[:verifier.QuorumSize] {
		change.Approvals = append(change.Approvals, runkeys.DeriveOwnerKey(r.Plan.Seed, approver.ID).SignApproval(&change.Change))
	}
	_, err := nodeClient.SubmitChange(ctx, change)
	return err
}

// submitRotation adds the member's next keys to its key file, and submits their rotation.
func (s *supervisor) submitRotation(ctx context.Context, nodeClient *client.Client) error {
	seed, verifier := s.runner.Plan.Seed, s.runner.trust.GetLatestVerifier()
	record := verifier.MemberSet.FindMember(s.entry.ID)
	if record == nil {
		return fmt.Errorf("member=%d has left", s.entry.ID)
	}
	var generations []config.KeyGeneration
	for sequence := range record.KeySequence + 2 {
		generations = append(generations, config.KeyGeneration{KeySequence: sequence, Seeds: runkeys.DeriveOnlineSeeds(seed, record.ID, sequence)})
	}
	if err := atomicfile.WriteFile(filepath.Join(s.getDirectory(), config.OnlineKeysFileName), config.EncodeOnlineKeys(generations), 0o600); err != nil {
		return err
	}
	next := generations[len(generations)-1]
	_, err := nodeClient.SubmitRotation(ctx, runkeys.DeriveOwnerKey(seed, record.ID).SignRotation(verifier.NetworkID, record, next.KeySequence, signer.NewOnlineKeys(next.Seeds)))
	return err
}
