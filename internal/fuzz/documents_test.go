package fuzz

import (
	"bytes"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/lab/samples"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

const (
	batchCount      = 32
	frozenDirectory = "../../testdata/version-1"
)

var getHistory = sync.OnceValue(func() *samples.History { return samples.BuildHistory(batchCount) })

// newGenesisTrust returns a store that holds no handover.
func newGenesisTrust() *protocol.TrustStore {
	trust := getHistory().Trust
	return protocol.NewTrustStoreWithVerifier(trust.GetGenesis(), trust.GetVerifier(0))
}

func listDocuments() (contents [][]byte) {
	documents := getHistory().BuildDocuments()
	for _, name := range slices.Sorted(maps.Keys(documents)) {
		contents = append(contents, document.Encode(documents[name]))
	}
	return contents
}

func readFrozenFile(t testing.TB, name string) []byte {
	content, err := os.ReadFile(filepath.Join(frozenDirectory, name))
	require.NoError(t, err)
	return content
}

// requireCertifiedHeader fails unless header is in the history.
func requireCertifiedHeader(t *testing.T, header *protocol.Header) {
	require.Equal(t, getHistory().Chain[header.Batch-1].Header.ComputeHash(), header.ComputeHash())
}

// FuzzVerifyDocument checks that an accepted document of any type consists of
// signed values, and means the same to another JSON parser.
func FuzzVerifyDocument(f *testing.F) {
	documents := listDocuments()
	for _, content := range documents {
		f.Add(content, true)
		f.Add(append([]byte("\ufeff"), content...), false)
	}
	signedContent := bytes.Join(documents, nil)
	f.Fuzz(func(t *testing.T, content []byte, hasHandovers bool) {
		trust := getHistory().Trust
		if !hasHandovers {
			trust = newGenesisTrust()
		}
		result, err := document.Verify(trust, content)
		if err != nil {
			return
		}
		canonical := document.Encode(result.Proof)
		repeated, err := document.Verify(trust, canonical)
		require.NoError(t, err)
		require.Equal(t, result.Summary, repeated.Summary)
		var fields struct {
			HeaderHash string `json:"header_hash"`
			Digest     string `json:"digest"`
		}
		if json.Unmarshal(content, &fields) == nil {
			for _, value := range []string{fields.HeaderHash, fields.Digest} {
				lowerCase := bytes.ToLower([]byte(value))
				require.True(t, bytes.Contains(canonical, lowerCase) && bytes.Contains(signedContent, lowerCase), "value=%s is not signed", value)
			}
		}
	})
}

// FuzzDocumentSequence checks that a file of several documents gets the verdicts that they get one by one.
func FuzzDocumentSequence(f *testing.F) {
	handovers := document.Encode(document.NewHandovers(getHistory().Trust, 0))
	for _, content := range listDocuments() {
		f.Add(bytes.Join([][]byte{content, []byte("{}"), content}, []byte("\r\n")))
	}
	f.Add(bytes.Join([][]byte{handovers, listDocuments()[0]}, []byte("\n")))
	f.Fuzz(func(t *testing.T, content []byte) {
		documents, trust := document.SplitDocuments(content), newGenesisTrust()
		results, failures := document.VerifySequence(newGenesisTrust(), documents)
		for index, data := range documents {
			expected, err := document.Verify(trust, data)
			require.Equal(t, err == nil, failures[index] == nil)
			if err == nil {
				require.Equal(t, expected.Summary, results[index].Summary)
			}
		}
	})
}

// FuzzEvidenceList checks that an accepted list accuses nobody without a valid proof.
func FuzzEvidenceList(f *testing.F) {
	for _, content := range listDocuments() {
		if documentType, _ := document.ParseType(content); documentType == document.TypeEvidenceList {
			f.Add(content)
		}
	}
	f.Add(document.Encode(document.EvidenceList{Type: document.TypeEvidenceList, Accused: []protocol.MemberID{}, Proofs: []*document.Evidence{}}))
	f.Fuzz(func(t *testing.T, content []byte) {
		list, err := document.ParseEvidenceList(getHistory().Trust, content)
		if err != nil {
			return
		}
		var proved []protocol.MemberID
		for _, proof := range list.Proofs {
			verified, err := document.VerifyEvidence(getHistory().Trust, document.Encode(proof))
			require.NoError(t, err)
			proved = append(proved, verified.Accused...)
		}
		require.Subset(t, proved, list.Accused)
	})
}

// FuzzCertificatePrefix checks that verification in a batch accepts what verification alone does.
func FuzzCertificatePrefix(f *testing.F) {
	history := getHistory()
	var documents [][]byte
	for _, certificate := range history.Chain[:2] {
		rendered, err := document.NewCertificate(history.Trust, certificate)
		require.NoError(f, err)
		documents = append(documents, document.Encode(rendered))
	}
	f.Add(documents[1])
	f.Fuzz(func(t *testing.T, content []byte) {
		trust := newGenesisTrust()
		_, err := document.VerifyCertificate(trust, content)
		require.Equal(t, err == nil, len(document.VerifyCertificatePrefix(trust, [][]byte{documents[0], content})) == 2)
	})
}

// FuzzCheckpointFile checks that a checkpoint with a true fingerprint yields the true member set.
func FuzzCheckpointFile(f *testing.F) {
	history, setHashes := getHistory(), map[protocol.Hash]protocol.Hash{}
	for _, trust := range []*protocol.TrustStore{newGenesisTrust(), history.Trust} {
		checkpoint := document.NewCheckpoint(trust)
		setHashes[checkpoint.HeaderHash] = checkpoint.MemberSetHash
		f.Add(document.Encode(checkpoint))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		if trust, err := history.Genesis.LoadCheckpoint(content); err == nil {
			actual := document.NewCheckpoint(trust)
			if expected, isTrue := setHashes[actual.HeaderHash]; isTrue {
				require.Equal(t, expected, actual.MemberSetHash)
			}
		}
	})
}

// checkRoundTrip requires that what parse accepts is parsed to the same value after render.
func checkRoundTrip[T, D any](t *testing.T, content []byte, parse func([]byte) (*T, error), render func(*T) D) {
	parsed, err := parse(content)
	if err != nil {
		return
	}
	expected := document.Encode(render(parsed))
	actual, err := parse(document.EncodeIndented(render(parsed)))
	require.NoError(t, err)
	require.Equal(t, expected, document.Encode(render(actual)))
}

func keepValue[T any](value *T) *T { return value }

// FuzzParseRequest covers the documents that prove nothing.
func FuzzParseRequest(f *testing.F) {
	network := getHistory().Networks[0]
	for _, name := range []string{"change", "approval", "rotation"} {
		f.Add(readFrozenFile(f, "requests/"+name+".json"))
	}
	f.Add(document.Encode(document.NewMember(network.Verifier.MemberSet.Members[0].MemberRecord, network.Keys[0].SignAddress("node.example:7000", 0))))
	f.Add(document.Encode(document.StampRequest{Digests: make([]protocol.Hash, 2)}))
	f.Add(document.Encode(document.SealRequest{}))
	f.Add(document.Encode(document.Lottery{}))
	f.Add([]byte("2027-01-01T09:30:00.25+01:00"))
	change, err := document.ParseChange(readFrozenFile(f, "requests/change.json"))
	require.NoError(f, err)
	f.Fuzz(func(t *testing.T, content []byte) {
		checkRoundTrip(t, content, document.ParseChange, document.NewChange)
		checkRoundTrip(t, content, document.ParseRotation, document.NewRotation)
		checkRoundTrip(t, content, document.ParseMember, keepValue)
		checkRoundTrip(t, content, document.ParseStampRequest, keepValue)
		checkRoundTrip(t, content, document.ParseSealRequest, keepValue)
		checkRoundTrip(t, content, document.ParseLottery, keepValue)
		checkRoundTrip(t, content,
			func(data []byte) (*protocol.Approval, error) { return document.VerifyApproval(&change.Change, data) },
			func(approval *protocol.Approval) *document.Approval {
				return document.NewApproval(&change.Change, *approval)
			})
		// A time zone can move an instant out of the years that RFC 3339 can write in UTC.
		if expected, err := document.ParseTime(string(content)); err == nil && content[0] != '0' && content[0] != '9' {
			actual, err := document.ParseTime(document.FormatTime(expected))
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}

// FuzzBundleFile covers the framing of a bundle. FuzzRecords in package audit covers its records.
func FuzzBundleFile(f *testing.F) {
	intact := readFrozenFile(f, "instant.bundle")
	expected, err := audit.VerifyBundle(f.Context(), newGenesisTrust(), bytes.NewReader(intact), audit.Options{})
	require.NoError(f, err)
	f.Add(intact)
	f.Add(intact[:200])
	f.Fuzz(func(t *testing.T, content []byte) {
		_, extentErr := audit.ReadExtent(bytes.NewReader(content))
		actual, err := audit.VerifyBundle(t.Context(), newGenesisTrust(), bytes.NewReader(content), audit.Options{})
		if err != nil {
			require.ErrorIs(t, err, audit.ErrInvalidBundle)
			return
		}
		require.NoError(t, extentErr)
		require.Equal(t, expected.LatestHeaderHash, actual.LatestHeaderHash)
	})
}
