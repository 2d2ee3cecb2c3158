package protocol_test

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

// vectorDirectory holds third-party vectors, which are kept outside the repository.
var vectorDirectory = cmp.Or(os.Getenv("LAKETON_TEST_VECTORS"), "../../../shared/vectors")

func readVectors(t *testing.T, name string, destination any) {
	t.Helper()
	if _, err := os.Stat(vectorDirectory); errors.Is(err, fs.ErrNotExist) && os.Getenv("CI") != "true" {
		t.Skipf("directory %s does not exist", vectorDirectory)
	}
	content, err := os.ReadFile(filepath.Join(vectorDirectory, name))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, destination))
}

func TestMatchECVRFVectors(t *testing.T) {
	var file struct {
		Vectors []struct{ SK, PK, Alpha, Pi, Beta hexBytes }
	}
	readVectors(t, "ecvrf-edwards25519-sha512-ell2.json", &file)
	require.NotEmpty(t, file.Vectors)
	for _, vector := range file.Vectors {
		verifier, err := protocol.NewVerifier(editRecord(getSmallNetwork(), 0, func(record *protocol.MemberRecord) {
			record.TicketKey = protocol.PublicKey(vector.PK)
		}))
		require.NoError(t, err)
		ticketProof := signer.NewOnlineKeys(signer.OnlineSeeds{Ticket: signer.Seed(vector.SK)}).ProveTicket(vector.Alpha)
		require.Equal(t, protocol.TicketProof(vector.Pi), ticketProof)
		ticket, isValid := verifier.Scheme.VerifyTicket(0, vector.Alpha, ticketProof)
		require.True(t, isValid)
		require.Equal(t, protocol.Ticket(vector.Beta), ticket)
	}
}

func TestMatchBLSVectors(t *testing.T) {
	for _, name := range []string{"bls-minsig-basic.json", "bls-minsig-drand-quicknet.json"} {
		var file struct {
			DST     string
			PK      *protocol.VoteKey
			Vectors []struct {
				PK  protocol.VoteKey
				Msg hexBytes
				Sig protocol.VoteSignature
			}
		}
		readVectors(t, name, &file)
		require.NotEmpty(t, file.Vectors)
		for _, vector := range file.Vectors {
			if file.PK != nil {
				vector.PK = *file.PK
			}
			require.True(t, protocol.VerifyWithCiphersuite(vector.PK, vector.Msg, file.DST, vector.Sig), name)
			require.False(t, protocol.VerifyWithCiphersuite(vector.PK, append(vector.Msg, 0), file.DST, vector.Sig), name)
			require.False(t, protocol.VerifyWithCiphersuite(vector.PK, vector.Msg, protocol.VoteCiphersuite, vector.Sig), name)
		}
	}
}

func TestMatchHashToCurveVectors(t *testing.T) {
	var file struct {
		DST     string
		Vectors []struct {
			Msg  string
			X, Y hexBytes
		}
	}
	readVectors(t, "hash-to-curve-bls12381g1-ro.json", &file)
	require.NotEmpty(t, file.Vectors)
	for _, vector := range file.Vectors {
		require.Equal(t, []byte(slices.Concat(vector.X, vector.Y)), protocol.HashToCurve([]byte(vector.Msg), file.DST))
	}
}

func TestMatchMerkleVectors(t *testing.T) {
	var file struct {
		Leaves []hexBytes
		Roots  []struct {
			TreeSize int `json:"tree_size"`
			Root     protocol.Hash
		}
		Inclusion []struct {
			LeafIndex int `json:"leaf_index"`
			TreeSize  int `json:"tree_size"`
			Path      []protocol.Hash
		}
		Consistency []struct {
			OldSize uint64 `json:"old_size"`
			NewSize uint64 `json:"new_size"`
			Path    []hexBytes
		}
	}
	readVectors(t, "merkle-rfc6962-sha256.json", &file)
	require.NotZero(t, len(file.Roots)*len(file.Inclusion)*len(file.Consistency))
	var leafHashes []protocol.Hash
	for _, leaf := range file.Leaves {
		leafHashes = append(leafHashes, protocol.HashLeaf(leaf))
	}
	for _, vector := range file.Roots {
		require.Equal(t, vector.Root, protocol.NewTree(leafHashes[:vector.TreeSize]).GetRoot())
	}
	for _, vector := range file.Inclusion {
		tree := protocol.NewTree(leafHashes[:vector.TreeSize])
		path := tree.BuildPath(vector.LeafIndex)
		require.True(t, slices.Equal(vector.Path, path.Hashes), "leafIndex=%d treeSize=%d", vector.LeafIndex, vector.TreeSize)
		root, err := path.ComputeRoot(leafHashes[vector.LeafIndex])
		require.NoError(t, err)
		require.Equal(t, tree.GetRoot(), root)
	}
	// The protocol builds no consistency proofs, so these vectors check only its roots.
	for _, vector := range file.Consistency {
		var hashes [][]byte
		for _, hash := range vector.Path {
			hashes = append(hashes, hash)
		}
		oldRoot, newRoot := protocol.NewTree(leafHashes[:vector.OldSize]).GetRoot(), protocol.NewTree(leafHashes[:vector.NewSize]).GetRoot()
		require.NoError(t, proof.VerifyConsistency(rfc6962.DefaultHasher, vector.OldSize, vector.NewSize, hashes, oldRoot[:], newRoot[:]))
	}
}
