package remote_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/storage/handoverlog"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

func TestStandbyWithForgedHandoverServesNoCertificate(t *testing.T) {
	t.Parallel()
	for _, isHolderMisled := range []bool{true, false} {
		t.Run(fmt.Sprintf("isHolderMisled=%t", isHolderMisled), func(t *testing.T) {
			t.Parallel()
			f := createFixture(t, nodetest.GetParameters())
			for index := range 3 {
				f.StartMember(index)
			}
			f.waitUntilVoting(0)
			f.submitParameterChange()
			f.waitUntil(func() bool {
				return f.Members[0].Client.FetchHandovers(t.Context()) == nil && f.Trust.GetHandover(1) != nil
			})
			f.WaitForProgress(0, 2*wire.MaxChainCommitCount)
			forged := *f.Trust.GetHandover(1)
			forged.Certificate.Header.TimeUnixMillis++
			forged.Certificate = *f.CertifyHeader(&forged.Certificate.Header)
			f.createSigner(3).startProcess()
			standby := f.addStandby(3)
			f.Members[standby].Config.VoteLogFile = filepath.Join(t.TempDir(), "votes.log")
			misled := []int{standby}
			if isHolderMisled {
				misled = append(misled, 3)
			}
			for _, index := range misled {
				require.NoError(t, os.MkdirAll(f.Members[index].Config.DataDirectory, 0o700))
				trust := f.Trust.CopyUpTo(0)
				log, err := handoverlog.Open(f.Members[index].Config.DataDirectory, trust)
				require.NoError(t, err)
				_, err = trust.AddHandover(&forged)
				require.NoError(t, err)
				require.NoError(t, log.Sync())
			}
			// Without old batches, the holder's back-fill cannot find the authentic handover.
			f.Members[3].Environment.OpenNetwork = func(configuration transport.Config) (transport.Network, error) {
				admitFrame := configuration.AdmitFrame
				configuration.AdmitFrame = func(from transport.PeerID, identityKey [32]byte, frame []byte) bool {
					return !wire.HasBodyType[*wire.HistoryResponse](frame) && admitFrame(from, identityKey, frame)
				}
				return transport.NewMesh(configuration)
			}
			f.StartMember(3)
			if isHolderMisled {
				f.waitForReason(3, "history_disputed")
			} else {
				f.waitUntilVoting(3)
			}

			// The signer keeps a page of only four sessions, and those of the standby must not displace the holder's.
			for range 5 {
				f.StartMember(standby)
				f.waitForReason(standby, "history_disputed")
				f.StopMember(standby)
			}
			f.StartMember(standby)
			f.waitForReason(standby, "history_disputed")
			_, err := f.Members[standby].Client.GetBatch(t.Context(), forged.Certificate.Header.Batch)
			require.ErrorContains(t, err, "serves no certificates")
		})
	}
}
