package protocol_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	blst "github.com/supranational/blst/bindings/go"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
)

// buildAncestors returns a header and its ancestors, newest first, whose signers change every runLength batches.
func buildAncestors(network *testnet.Network, ancestorCount, runLength int) (child *protocol.Header, ancestors []protocol.LeaderCertificate) {
	random, chain := rand.New(rand.NewPCG(1, 0)), network.BuildChain(ancestorCount+1, nil)
	var signers []int
	for index, certificate := range chain[:ancestorCount] {
		if index%runLength == 0 {
			// Member 0 signs every certificate, member 8 only the first run, and member 9 none.
			signers = slices.DeleteFunc(random.Perm(8), func(index int) bool { return index == 0 })
			if signers = append(signers[:6+random.IntN(2)], 0); index == 0 {
				signers = append(signers, 8)
			}
		}
		ancestors = append(ancestors, *network.CertifyHeader(&certificate.Header, signers...))
	}
	slices.Reverse(ancestors)
	return &chain[ancestorCount].Header, ancestors
}

func decodePoint(signature protocol.VoteSignature) *blst.P1 {
	var point blst.P1
	point.FromAffine(new(blst.P1Affine).Uncompress(signature[:]))
	return &point
}

// certificateEdit invalidates first, and possibly second.
type certificateEdit func(first, second *protocol.LeaderCertificate)

func listCertificateEdits(t *testing.T, network *testnet.Network) map[string]certificateEdit {
	addOrder3Point := func(certificate *protocol.LeaderCertificate) {
		certificate.Signature = addTorsion(t, protocol.VoteShare(decodePoint(certificate.Signature).Serialize())).Bytes()
	}
	return map[string]certificateEdit{
		"swapped signatures": func(a, b *protocol.LeaderCertificate) { a.Signature, b.Signature = b.Signature, a.Signature },
		"errors that cancel": func(a, b *protocol.LeaderCertificate) {
			a.Signature = protocol.VoteSignature(decodePoint(a.Signature).Add(blst.P1Generator()).Compress())
			b.Signature = protocol.VoteSignature(decodePoint(b.Signature).Sub(blst.P1Generator()).Compress())
		},
		"outside the subgroup": func(a, _ *protocol.LeaderCertificate) { addOrder3Point(a) },
		"components of order 3 that cancel": func(a, b *protocol.LeaderCertificate) {
			addOrder3Point(a)
			// The negation of -b plus the point is b minus the point.
			const signFlag = 0x20
			b.Signature[0] ^= signFlag
			addOrder3Point(b)
			b.Signature[0] ^= signFlag
		},
		"identity":       func(a, _ *protocol.LeaderCertificate) { a.Signature = protocol.VoteSignature{0xc0} },
		"not a point":    func(a, _ *protocol.LeaderCertificate) { a.Signature = protocol.VoteSignature{} },
		"added signer":   func(a, _ *protocol.LeaderCertificate) { a.Signers = a.Signers.Clone(); a.Signers.Add(9) },
		"another round":  func(a, _ *protocol.LeaderCertificate) { a.VoteRound++ },
		"below a quorum": func(a, _ *protocol.LeaderCertificate) { *a = *network.CertifyHeader(&a.Header, 0, 1, 2, 3, 4, 5) },
		"invalid ticket": func(a, _ *protocol.LeaderCertificate) {
			a.Header.TicketProof[40]++
			*a = *network.CertifyHeader(&a.Header, network.ListQuorum()...)
		},
	}
}

func TestVerifyCertificatesMatchesSingleChecks(t *testing.T) {
	slowtest.SkipIfShort(t)
	network := newNetwork(10, 1)
	verifier := network.Verifier
	// The batch check has one pair per member with a run length of 1, and otherwise one per signer set.
	for _, runLength := range []int{1, 4} {
		child, valid := buildAncestors(network, 10, runLength)
		require.True(t, protocol.VerifyCertificateBatch(verifier, valid), "valid certificates must not need single checks")
		_, err := verifier.VerifyAncestors(child, valid)
		require.NoError(t, err)
		for name, edit := range listCertificateEdits(t, network) {
			t.Run(fmt.Sprintf("runLength=%d/%s", runLength, name), func(t *testing.T) {
				for editedIndex := range valid {
					certificates, secondIndex := slices.Clone(valid), (editedIndex+1)%len(valid)
					edit(&certificates[editedIndex], &certificates[secondIndex])
					expectedIndex := editedIndex
					if secondIndex == 0 && verifier.VerifyCertificate(&certificates[0]) != nil {
						expectedIndex = 0
					}
					actualIndex, err := verifier.VerifyCertificates(certificates)
					require.Error(t, err)
					require.Equal(t, verifier.VerifyCertificate(&certificates[expectedIndex]), err)
					require.Equal(t, expectedIndex, actualIndex)
					actualIndex, err = verifier.VerifyAncestors(child, certificates)
					require.Error(t, err)
					require.Equal(t, expectedIndex, actualIndex)
				}
			})
		}
	}
}

// From 80 points on, gnark-crypto checks the subgroup with random sums.
func TestLargeBatchRefusesSignaturesOutsideSubgroup(t *testing.T) {
	network := newNetwork(10, 1)
	_, valid := buildAncestors(network, 80, 40)
	require.True(t, protocol.VerifyCertificateBatch(network.Verifier, valid))
	edits := listCertificateEdits(t, network)
	for index := range valid {
		certificates, name := slices.Clone(valid), []string{"outside the subgroup", "components of order 3 that cancel"}[index%2]
		edits[name](&certificates[index], &certificates[(index+1)%len(valid)])
		require.False(t, protocol.VerifyCertificateBatch(network.Verifier, certificates), "%s at index=%d", name, index)
	}
}
