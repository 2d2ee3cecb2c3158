package samples

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
)

// TrustLevel is what a verifier has accepted before a [Case].
type TrustLevel string

// With TrustNone, the content is checked as a genesis.
const (
	TrustNone      TrustLevel = "none"
	TrustGenesis   TrustLevel = "genesis"
	TrustHandovers TrustLevel = "handovers"
)

// Case is one line of the corpus.
type Case struct {
	Name    string     `json:"name"`
	Trust   TrustLevel `json:"trust"`
	Content []byte     `json:"content"`
	IsValid bool       `json:"valid"`
	Error   string     `json:"error,omitempty"`
}

// InvalidPoints is the part of internal/protocol/testdata/invalid-points.json that documents can contain.
type InvalidPoints struct {
	EdwardsKeys    map[string]protocol.PublicKey     `json:"edwards_keys"`
	VoteKeys       map[string]protocol.VoteKey       `json:"vote_keys"`
	VoteSignatures map[string]protocol.VoteSignature `json:"vote_signatures"`
}

type corpusBuilder struct {
	*History
	points InvalidPoints
	random *rand.Rand
	cases  []Case
}

// BuildCorpus returns the valid documents, the directed cases and mutantCount
// random mutants, each with the verdict of package document. h must come from BuildVersion3History.
func (h *History) BuildCorpus(points InvalidPoints, seed uint64, mutantCount int) []Case {
	b := &corpusBuilder{History: h, points: points, random: rand.New(rand.NewPCG(seed, 0))}
	documents := h.BuildDocuments()
	maps.Copy(documents, h.BuildVersion2Documents())
	maps.Copy(documents, h.BuildVersion3Documents())
	names := listSortedKeys(documents)
	for _, name := range names {
		content := document.EncodeIndented(documents[name])
		b.addCase(name, selectTrust(name), content)
		if selectTrust(name) != TrustNone {
			b.addCase(name+": without handovers", TrustGenesis, content)
		}
		b.addFileEncodings(name, content)
	}
	b.addDirectedCases()
	for range mutantCount {
		name := names[b.random.IntN(len(names))]
		description, content := b.mutateDocument(document.Encode(documents[name]))
		b.addCase(name+": "+description, selectTrust(name), content)
	}
	b.addVerdicts()
	return b.cases
}

func selectTrust(name string) TrustLevel {
	switch name {
	case "genesis", "genesis-with-sites", "genesis-version-3":
		return TrustNone
	case "handover", "handovers":
		return TrustGenesis
	}
	return TrustHandovers
}

func (b *corpusBuilder) addCase(name string, trust TrustLevel, content []byte) {
	b.cases = append(b.cases, Case{Name: name, Trust: trust, Content: content})
}

// addValue adds the document of value, whose readable fields must be derivable.
func (b *corpusBuilder) addValue(name string, trust TrustLevel, value codec.Value) {
	rendered := b.renderEncoded(codec.Encode(value))
	if rendered == nil {
		panic(fmt.Sprintf("samples: case %q has no document", name))
	}
	b.addCase(name, trust, document.Encode(rendered))
}

func (b *corpusBuilder) addVerdicts() {
	handovers := b.Trust.ListHandovers()
	buildTrust := func(handovers []*protocol.Handover) *protocol.TrustStore {
		trust := protocol.NewTrustStoreWithVerifier(b.Trust.GetGenesis(), b.Trust.GetVerifier(0))
		for _, handover := range handovers {
			requireValue(trust.AddHandover(handover))
		}
		return trust
	}
	complete := buildTrust(handovers)
	for index := range b.cases {
		current := &b.cases[index]
		var err error
		switch current.Trust {
		case TrustNone:
			var genesis *document.Genesis
			if genesis, err = document.ParseGenesis(current.Content); err == nil {
				_, err = genesis.NewTrustStore()
			}
		case TrustGenesis:
			_, err = document.Verify(buildTrust(nil), current.Content)
		case TrustHandovers:
			if _, err = document.Verify(complete, current.Content); len(complete.ListHandovers()) != len(handovers) {
				complete = buildTrust(handovers)
			}
		}
		if current.IsValid = err == nil; err != nil {
			current.Error = err.Error()
		}
	}
}

func listSortedKeys[V any](values map[string]V) []string { return slices.Sorted(maps.Keys(values)) }
