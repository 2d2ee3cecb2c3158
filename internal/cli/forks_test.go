package cli

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/lab/samples"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/storage/archive"
)

func (fixture *verdictFixture) exportBundle(name string, chain []*protocol.LeaderCertificate, source audit.Source) {
	history, err := archive.Open(fixture.t.TempDir(), archive.Options{NetworkID: fixture.network.Verifier.NetworkID})
	require.NoError(fixture.t, err)
	for _, certificate := range chain {
		require.NoError(fixture.t, history.PutCertificate(certificate))
	}
	source.History = history
	export, err := audit.PrepareExport(fixture.t.Context(), source, document.ExportRequest{FromBatch: uint64(len(chain))})
	require.NoError(fixture.t, err)
	var bundle bytes.Buffer
	require.NoError(fixture.t, export.WriteBundle(&bundle))
	require.NoError(fixture.t, history.Close())
	fixture.writeFile(name, bundle.Bytes())
}

// createForkFixture has histories of the same keys with different handovers. The authentic one hands over after batches 4, 8 and 12,
// and the last of those reinstates member 3. Its chain ends with batch 10, the checkpoint. A file "NAME-N" has handovers and the certificate of batch N.
func createForkFixture(t *testing.T) *verdictFixture {
	newNetwork := func() *testnet.Network {
		return testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	}
	buildRotation := func(id protocol.MemberID) testnet.Edit { return testnet.Edit{Rotating: []protocol.MemberID{id}} }
	changeStamps := func(header *protocol.Header) { header.StampsRoot[0]++ }
	first := newNetwork()
	f := &verdictFixture{t: t, directory: t.TempDir(), network: first}
	writeWithHandovers := func(name string, network *testnet.Network, certificate *protocol.LeaderCertificate) {
		rendered, err := document.NewCertificate(network.Trust, certificate)
		require.NoError(t, err)
		f.writeDocuments(name, document.NewHandovers(network.Trust, 0), rendered)
	}
	writeEvidence := func(name string, network *testnet.Network) {
		evidence, err := document.NewEvidence(network.Trust, samples.BuildEquivocation(network, 3))
		require.NoError(t, err)
		f.writeDocuments(name, evidence)
	}
	f.writeDocuments("genesis", apitest.BuildGenesis(first))
	firstEpoch, second := first.HandOver(buildRotation(0), func(header *protocol.Header) { header.Convicted.Add(3) })
	checkpoint := document.NewCheckpoint(first.Trust)
	f.writeDocuments("checkpoint", checkpoint)
	checkpoint.Encoded[2+32+7]++ // The last byte of start_time.
	f.writeDocuments("shifted-checkpoint", checkpoint)
	f.writeDocuments("page-1", document.NewHandovers(first.Trust, 0))
	secondEpoch, third := second.HandOver(buildRotation(1), nil)
	f.writeDocuments("page-2", document.NewHandovers(first.Trust, 1))
	f.chain = slices.Concat(firstEpoch, secondEpoch, third.BuildChain(2, nil))
	writeWithHandovers("real-10", first, f.chain[9])
	f.writeDocuments("batch-4", f.renderCertificate(f.chain[3]))
	f.writeDocuments("batch-10", f.renderCertificate(f.chain[9]))
	f.writeFile("large", slices.Concat(document.Encode(document.NewHandovers(first.Trust, 0)),
		bytes.Repeat([]byte(strings.Repeat(" ", 1023)+"\n"), document.MaxSize>>10), document.Encode(f.renderCertificate(f.chain[9]))))
	writeEvidence("evidence", first)
	f.exportBundle("10.bundle", f.chain, audit.Source{Handovers: first.Trust.ListHandovers(), Evidence: []*protocol.Evidence{samples.BuildEquivocation(first, 3)}})
	f.exportBundle("no-handover.bundle", firstEpoch, audit.Source{})
	third.HandOver(testnet.Edit{Reinstated: []protocol.MemberID{3}}, nil)
	f.writeDocuments("page-3", document.NewHandovers(first.Trust, 2))

	_, forged := newNetwork().HandOver(buildRotation(2), changeStamps)
	f.writeDocuments("forged-page", document.NewHandovers(forged.Trust, 0))
	writeWithHandovers("forged-6", forged, forged.BuildChain(2, nil)[1])
	writeEvidence("forged-evidence", forged)
	f.writeDocuments("mixed-10", document.NewHandovers(forged.Trust, 0), document.NewHandovers(first.Trust, 0), f.renderCertificate(f.chain[9]))

	// The same member sets as the authentic history, named by other headers.
	_, twin := newNetwork().HandOver(buildRotation(0), changeStamps)
	f.writeDocuments("twin-checkpoint", document.NewCheckpoint(twin.Trust))
	_, twin = twin.HandOver(buildRotation(1), nil)
	writeWithHandovers("twin-10", twin, twin.BuildChain(2, nil)[1])
	return f
}

// requireRefusals runs each verifier with documents in both orders. It returns their outputs.
func (fixture *verdictFixture) requireRefusals(t *testing.T, flags, documents, expectedRefused string) (outputs []string) {
	programs := [][]string{{"laketon", "verify"}}
	if *secondVerifierPath != "" {
		programs = append(programs, []string{"node", *secondVerifierPath})
	}
	names := strings.Fields(documents)
	for _, program := range programs {
		for range 2 {
			slices.Reverse(names)
			output, exitStatus := fixture.runProgram(program, flags+" "+strings.Join(names, " "))
			actualRefused := slices.DeleteFunc(strings.Fields(documents), func(name string) bool {
				verdicts := regexp.MustCompile(`(?m)^(?:laketon verify: )?`+name+`(?:, document \d+)?: (\w+)`).FindAllStringSubmatch(output, -1)
				return len(verdicts) > 0 && verdicts[len(verdicts)-1][1] == "valid"
			})
			assert.Equal(t, expectedRefused, strings.Join(actualRefused, " "), output)
			assert.Equal(t, map[bool]int{true: exitSuccess, false: exitRefused}[expectedRefused == ""], exitStatus, output)
			outputs = append(outputs, output)
		}
	}
	return outputs
}

func TestVerifiersGiveExpectedVerdictsOnHandovers(t *testing.T) {
	slowtest.SkipIfShort(t)
	fixture := createForkFixture(t)
	// In this history the genesis set never retires.
	unchanged := testnet.New(4, 1, fixture.network.Verifier.MemberSet.Parameters)
	unchangedChain := unchanged.BuildChain(9, nil)
	certificate, err := document.NewCertificate(unchanged.Trust, unchangedChain[8])
	require.NoError(t, err)
	fixture.writeDocuments("unchanged", certificate)
	fixture.exportBundle("unchanged.bundle", unchangedChain, audit.Source{})
	unchangedCheckpoint := "--checkpoint " + certificate.HeaderHash.String()

	for _, test := range []struct{ flags, documents, expectedRefused, unexpectedPattern string }{
		{"", "page-1 page-2 batch-10", "", ""},
		{"", "page-1 forged-page forged-evidence", "page-1 forged-page forged-evidence", ""},
		{"", "forged-6 real-10", "forged-6 real-10", "valid certificate"},
		{"--handovers real-10", "forged-6 batch-10", "forged-6", ""},
		{"--bundle unchanged.bundle", "forged-6", "forged-6", "valid certificate|invalid bundle"},
		{"CHECKPOINT", "forged-6 twin-10 real-10", "forged-6 twin-10", ""},
		{unchangedCheckpoint, "forged-6 unchanged", "forged-6", ""},
		{unchangedCheckpoint + " --bundle unchanged.bundle", "forged-6 unchanged", "forged-6", ""},
		{"CHECKPOINT --bundle 10.bundle", "real-10", "", "valid handovers"},
		{"CHECKPOINT --bundle 10.bundle", "page-1 batch-10", "page-1", ""},
		{"CHECKPOINT --bundle 10.bundle", "page-3 evidence", "page-3", "einstated since"},
		{"CHECKPOINT", "real-10 forged-page forged-evidence evidence", "forged-page forged-evidence", ""},

		{"--checkpoint-file checkpoint CHECKPOINT --bundle 10.bundle", "batch-10", "", ""},
		{"--checkpoint-file twin-checkpoint --bundle 10.bundle", "batch-10", "batch-10", ""},
		{"--checkpoint-file checkpoint --bundle unchanged.bundle", "unchanged", "unchanged", ""},
		{"--checkpoint-file checkpoint --handovers real-10", "batch-10", "", ""},
		{"--checkpoint-file shifted-checkpoint", "page-2", "page-2", ""},
		{"--handovers large", "large", "", ""},
		{"--bundle no-handover.bundle", "batch-4", "batch-4", ""},
		{"--handovers page-1 --bundle no-handover.bundle", "batch-4", "", ""},
		{"--handovers forged-page --bundle no-handover.bundle", "batch-4", "batch-4", ""},
		{"--handovers twin-10 --bundle no-handover.bundle", "batch-4", "batch-4", ""},
	} {
		t.Run(test.flags+" "+test.documents, func(t *testing.T) {
			t.Parallel()
			for _, output := range fixture.requireRefusals(t, test.flags, test.documents, test.expectedRefused) {
				if test.unexpectedPattern != "" {
					assert.NotRegexp(t, test.unexpectedPattern, output)
				}
			}
		})
	}
}

func TestProveAcceptsFilesWithConflictingHandovers(t *testing.T) {
	fixture := createForkFixture(t)
	for arguments, expectedRound := range map[string]string{
		"page-1 forged-page": "4", "forged-page batch-4": "4", "batch-4 forged-page": "4", "--handovers page-1 batch-4 forged-page": "4",
		"real-10 twin-10": "10", "--handovers real-10 batch-10 twin-10": "10", "real-10 forged-6": "4",
	} {
		proof, exitStatus := fixture.runProgram([]string{"laketon", "prove"}, "--json "+arguments)
		require.Zero(t, exitStatus, "%s: %s", arguments, proof)
		fixture.writeFile("proof", []byte(proof))
		output, _ := fixture.runProgram([]string{"laketon", "verify"}, "--handovers real-10 proof")
		assert.Regexp(t, "valid evidence: each of the 3 members .* in round "+expectedRound+",", output, arguments)
	}
	output, exitStatus := fixture.runProgram([]string{"laketon", "prove"}, "real-10 real-10")
	assert.Equal(t, exitRefused, exitStatus, output)
}

func TestVerifiersReportWhatHandoversImply(t *testing.T) {
	fixture, programs := createForkFixture(t), [][]string{{"laketon", "verify"}}
	if *secondVerifierPath != "" {
		programs = append(programs, []string{"node", *secondVerifierPath})
	}
	for _, test := range []struct {
		arguments, expectedPattern string
		expectedStatus             int
	}{
		{"page-1 evidence", `(?s)valid evidence.*retired`, exitSuccess},
		{"CHECKPOINT --bundle 10.bundle evidence", `(?s)valid evidence.*retired`, exitSuccess},
		{"CHECKPOINT real-10 evidence", `(?s)valid evidence.*retired`, exitSuccess},
		{"CHECKPOINT mixed-10", `document 1: .*not linked to the checkpoint`, exitRefused},
	} {
		for _, program := range programs {
			output, exitStatus := fixture.runProgram(program, test.arguments)
			assert.Regexp(t, test.expectedPattern, output, "%s %s", program[0], test.arguments)
			assert.Equal(t, test.expectedStatus, exitStatus, "%s %s", program[0], test.arguments)
		}
	}
}

// Observers of earlier releases exported such bundles just after a handover.
func TestAuditReportsMissingLastHandover(t *testing.T) {
	const expected = "batch 4 retires its member set, but the bundle lacks its handover"
	fixture := createForkFixture(t)
	for flags, expectedPattern := range map[string]string{
		"": `(?s)^incomplete bundle.*member changes +1\n +` + expected + `.*batch 4  round`, "--format csv": `\nmember_change,4,.*` + expected, "--json": `"missing_handover_batch":4,`,
	} {
		output, exitStatus := fixture.runProgram([]string{"laketon", "audit"}, flags+" no-handover.bundle")
		assert.Equal(t, exitRefused, exitStatus, output)
		assert.Regexp(t, expectedPattern, output)
	}
	for _, output := range fixture.requireRefusals(t, "--bundle no-handover.bundle", "batch-4", "batch-4") {
		assert.Contains(t, output, "incomplete bundle: "+expected)
	}
}
