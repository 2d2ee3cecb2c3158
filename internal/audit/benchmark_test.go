package audit

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	blst "github.com/supranational/blst/bindings/go"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
)

const benchmarkMemberCount = 300

// fastSigner makes an aggregate signature with one multiplication, by the sum of the secret keys.
type fastSigner struct {
	trust       *protocol.TrustStore
	verifier    *protocol.Verifier
	keys        []*signer.OnlineKeys
	voteSecrets []*blst.SecretKey
}

func newFastSigner(b *testing.B) *fastSigner {
	s, random := new(fastSigner), rand.NewChaCha8([32]byte{})
	var records []protocol.MemberRecord
	for index := range benchmarkMemberCount {
		seeds, err := signer.GenerateOnlineSeeds(random)
		require.NoError(b, err)
		s.keys, s.voteSecrets = append(s.keys, signer.NewOnlineKeys(seeds)), append(s.voteSecrets, blst.KeyGen(seeds.Vote[:]))
		records = append(records, signer.NewOwnerKey(signer.Seed{byte(index), byte(index >> 8)}).SignMemberRecord(fmt.Sprintf("%03d", index), 0, s.keys[index]))
	}
	var err error
	s.trust, err = protocol.NewTrustStore(protocol.NewGenesis(0, protocol.GetDefaultParameters(), records))
	require.NoError(b, err)
	s.verifier = s.trust.GetLatestVerifier()
	return s
}

// buildHeader returns the child of parent, without a ticket.
func (s *fastSigner) buildHeader(parent *protocol.Header) *protocol.Header {
	header := s.verifier.DeriveChild(parent, s.verifier)
	header.Round, header.TimeUnixMillis = parent.Round+1, parent.TimeUnixMillis+500
	header.Leader, header.SealDigest = protocol.MemberID(rand.IntN(benchmarkMemberCount)), &protocol.Hash{1}
	return header
}

// buildChain returns valid certificates, each by 200 of the first liveCount members, which change every runLength batches.
func (s *fastSigner) buildChain(batchCount, runLength, liveCount int) []protocol.LeaderCertificate {
	chain, parent := make([]protocol.LeaderCertificate, batchCount), s.verifier.BuildGenesisHeader()
	var workers sync.WaitGroup
	var signers []int
	for index := range chain {
		if index%runLength == 0 {
			signers = rand.Perm(liveCount)[:s.verifier.QuorumSize]
		}
		parent = s.buildHeader(parent)
		parent.TicketProof = s.keys[parent.Leader].ProveTicket(s.verifier.BuildTicketInput(parent.Seed, parent.Batch))
		certificate := &chain[index]
		*certificate = protocol.LeaderCertificate{Header: *parent, VoteRound: parent.Round, Signers: protocol.NewBitmap(benchmarkMemberCount, signers...)}
		workers.Go(func() {
			secret := new(blst.SecretKey)
			for signerIndex := range certificate.Signers.IterateIndexes() {
				secret.AddAssign(s.voteSecrets[signerIndex])
			}
			message := certificate.BuildCommit().BuildMessage(s.verifier.NetworkID)
			certificate.Signature = protocol.VoteSignature(new(blst.P1Affine).Sign(secret, message, []byte(protocol.VoteCiphersuite)).Compress())
		})
	}
	workers.Wait()
	return chain
}

func (s *fastSigner) buildBundle(b *testing.B, batchCount int, getCertificate func(index int) *protocol.LeaderCertificate) []byte {
	records := []Record{{uint8(recordManifest), codec.Encode(&Manifest{NetworkID: s.verifier.NetworkID, FirstBatch: 1, LastBatch: uint64(batchCount)})}}
	for index := range batchCount {
		records = append(records, Record{uint8(recordCertificate), codec.Encode(getCertificate(index))})
	}
	return JoinRecords(b, append(records, Record{Type: uint8(recordEnd)}))
}

func (s *fastSigner) measureAudit(b *testing.B, bundle []byte, batchCount int, options Options) {
	for b.Loop() {
		_, err := VerifyBundle(b.Context(), s.trust, bytes.NewReader(bundle), options)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(b.N*batchCount)/b.Elapsed().Seconds(), "batches/s")
}

// BenchmarkSignatures audits two chunks of certificates per core.
func BenchmarkSignatures(b *testing.B) {
	s := newFastSigner(b)
	for _, runLength := range []int{1, 1024} {
		b.Run(fmt.Sprintf("signer-run=%d", runLength), func(b *testing.B) {
			chain := s.buildChain(2*maxChunkRecordCount*runtime.GOMAXPROCS(0), runLength, benchmarkMemberCount)
			s.measureAudit(b, s.buildBundle(b, len(chain), func(index int) *protocol.LeaderCertificate { return &chain[index] }), len(chain), Options{})
		})
	}
}

// BenchmarkCheckpoint audits a million headers. Their signatures are absent, since none is read.
func BenchmarkCheckpoint(b *testing.B) {
	const batchCount = 1_000_000
	s := newFastSigner(b)
	bundle, last := s.buildUnsignedBundle(b, batchCount)
	s.measureAudit(b, bundle, batchCount, Options{Checkpoint: new(last.ComputeHash())})
}

func (s *fastSigner) buildUnsignedBundle(b *testing.B, batchCount int) ([]byte, *protocol.Header) {
	header := s.verifier.BuildGenesisHeader()
	bundle := s.buildBundle(b, batchCount, func(int) *protocol.LeaderCertificate {
		header = s.buildHeader(header)
		return &protocol.LeaderCertificate{Header: *header, Signers: protocol.NewBitmap(benchmarkMemberCount)}
	})
	return bundle, header
}

// BenchmarkDirectory reads a million headers from one file. The exported history proof is not checked.
func BenchmarkDirectory(b *testing.B) {
	const batchCount = 1_000_000
	s, path := newFastSigner(b), b.TempDir()
	bundle, last := s.buildUnsignedBundle(b, batchCount)
	require.NoError(b, os.WriteFile(filepath.Join(path, "1.bundle"), bundle, 0o600))
	prepareExport := func(b *testing.B, request document.ExportRequest) *Export {
		directory, err := OpenDirectory(path)
		require.NoError(b, err)
		export, err := directory.PrepareExport(b.Context(), request)
		require.NoError(b, err)
		return export
	}
	b.Run("audit", func(b *testing.B) {
		for b.Loop() {
			reader, writer := io.Pipe()
			export := prepareExport(b, document.ExportRequest{})
			go func() { writer.CloseWithError(export.WriteBundle(writer)) }()
			_, err := VerifyBundle(b.Context(), s.trust, reader, Options{Checkpoint: new(last.ComputeHash())})
			require.NoError(b, err)
		}
	})
	b.Run("export-one-batch", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, prepareExport(b, document.ExportRequest{FromBatch: batchCount / 3, ToBatch: batchCount / 3}).WriteBundle(io.Discard))
		}
	})
}

// BenchmarkOneCertificate decodes and verifies certificates singly, each with other signers.
func BenchmarkOneCertificate(b *testing.B) {
	s := newFastSigner(b)
	chain := s.buildChain(64, 1, benchmarkMemberCount)
	for index := 0; b.Loop(); index++ {
		var decoded protocol.LeaderCertificate
		require.NoError(b, codec.Decode(codec.Encode(&chain[index%len(chain)]), &decoded))
		_, err := s.trust.VerifyCertificate(&decoded)
		require.NoError(b, err)
	}
}

// reportCPUTime reports the CPU time of verify per certificate, which other jobs distort less than elapsed time.
func reportCPUTime(b *testing.B, certificateCount int, verify func() (int, error)) {
	readCPUTime := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	start := readCPUTime()
	for b.Loop() {
		_, err := verify()
		require.NoError(b, err)
	}
	b.ReportMetric(float64((readCPUTime()-start).Microseconds())/float64(b.N*certificateCount), "CPU-µs/certificate")
}

// BenchmarkBatchSize verifies batches of one size, as an audit does and as a node that back-fills does.
// The signers come from 225 members, as during a partition.
func BenchmarkBatchSize(b *testing.B) {
	s := newFastSigner(b)
	for _, runLength := range []int{1, 1024} {
		chain := s.buildChain(1025, runLength, 225)
		slices.Reverse(chain)
		for _, size := range []int{4, 64, 256, 600, 1024} {
			name, certificates := fmt.Sprintf("signer-run=%d/size=%d", runLength, size), chain[1:][:size]
			b.Run(name+"/audit", func(b *testing.B) {
				reportCPUTime(b, size, func() (int, error) { return s.verifier.VerifyCertificates(certificates) })
			})
			b.Run(name+"/ancestors", func(b *testing.B) {
				reportCPUTime(b, size, func() (int, error) { return s.verifier.VerifyAncestors(&chain[0].Header, certificates) })
			})
		}
	}
}
