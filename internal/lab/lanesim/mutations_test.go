package lanesim

import (
	"flag"
	"os/exec"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/mutant"
)

var isMutationEnabled = flag.Bool("mutate", false, "run the mutation tests, which build one test binary for each mutation")

const (
	mutationSeedCount = "1500"
	rulesPath         = "internal/gateway/lane/rules/"
)

// mutation removes one rule. TestRandomHistories must then report a violation of a property that matches properties.
type mutation struct {
	name, properties string
	substitutions    []mutant.Substitution
}

func replaceInRules(file, old, replacement string) mutant.Substitution {
	return mutant.Substitution{Path: rulesPath + file, Old: old, Replacement: replacement}
}

func disableCondition(file, condition string) mutant.Substitution {
	return replaceInRules(file, condition, "false && ("+condition+")")
}

func newMutation(name, properties string, substitutions ...mutant.Substitution) mutation {
	return mutation{name: name, properties: properties, substitutions: substitutions}
}

var mutations = []mutation{
	newMutation("UncheckedLinks", "exactly once|bounds|availability",
		replaceInRules("pool.go", "tip = chunk.header.BuildParentTip()", `tip.Height, tip.ID = tip.Height-1, chunk.header.Previous
			if parent := m.pool.findHeader(tip.ID); parent != nil { tip = parent.BuildTip(0) }`),
		replaceInRules("pool.go", "return tip.ID == state.ID && tip.EndOffset == state.EndOffset", "return true")),
	newMutation("UncheckedOffsets", "bounds",
		replaceInRules("pool.go", "tip = chunk.header.BuildParentTip()", `tip = chunk.header.BuildParentTip()
			if parent := m.pool.findHeader(tip.ID); parent != nil { tip.EndOffset = parent.EndOffset }`),
		replaceInRules("pool.go", " && tip.EndOffset == state.EndOffset", "")),
	newMutation("DeleteAtExpiry", "availability|repair",
		replaceInRules("pool.go", "	isSynced bool\n", "	isSynced bool\n	expiryBatch uint64\n"),
		replaceInRules("signer.go", "		owner.ackClock = max(", `		for c := m.pool.chunks[tip.ID]; c != nil; c = m.pool.chunks[c.header.Previous] {
			c.expiryBatch = max(c.expiryBatch, tip.Batch+lane.ExpiryBatchCount)
		}
		owner.ackClock = max(`),
		replaceInRules("machine.go", "	m.startLeading(batch)\n", `	m.startLeading(batch)
		for _, peer := range m.peerList {
			for _, c := range peer.removeChunks(func(c *pooledChunk) bool { return c.expiryBatch > 0 && c.expiryBatch < batch.Number }) {
				m.deleteChunk(c)
			}
		}
		m.resetWants()
`)),
	newMutation("RepairFromBitmap", "repair|honest cuts",
		replaceInRules("scheduler.go", "	isAvailable := func(source *peerState) bool {\n", `	isAvailable := func(source *peerState) bool {
		index, _ := m.config.FindVerifier(t.download.batch).MemberSet.FindIndex(source.member)
		for _, wanted := range m.reader.cuts {
			for _, w := range wanted.wants {
				if wanted.cut != nil && w.tip.ID == t.key.ID && slices.ContainsFunc(wanted.cut.Tips, func(tip lane.Certified) bool {
					return tip.ID == t.key.ID && !tip.Signers.Contains(index)
				}) {
					return false
				}
			}
		}
`)),
	newMutation("MatchTipByID", "honest lanes|availability|bounds",
		replaceInRules("storer.go", "m.holdsChain(certified.Tip) ||",
			"m.pool.chunks[certified.ID] != nil && m.holdsChain(m.pool.findHeader(certified.ID).BuildTip(0)) ||")),
	newMutation("TipOfOtherSet", "availability|repair",
		replaceInRules("storer.go", "!view.isCurrent(certified.Batch)",
			"certified.Batch > view.number || certified.Batch+lane.ExpiryBatchCount < view.number"),
		replaceInRules("storer.go", "m.prepareCertificate(view, certified)", "m.prepareCertificate(m.newBatchView(certified.Batch), certified)")),
	newMutation("TipAfterCut", "honest cuts",
		replaceInRules("history.go", "batch >= view.minBatch && batch <= view.number", "batch >= view.minBatch"),
		replaceInRules("certifier.go", "m.latest.number+1-min(m.latest.number, uint64(m.latest.parameters.SealLag))", "m.latest.number")),
	newMutation("NoKeyHistory", "honest cuts",
		replaceInRules("history.go", "slices.Clone(states)", "slices.Clone(states[max(0, len(states)-protocol.MaxSealLag):])")),
	newMutation("NoPossessionCheck", "availability",
		replaceInRules("verification.go",
			"crypto.VerifyPossession(open.StorageKey, open.BuildPossessionMessage(networkID), open.Possession)", "true")),
	newMutation("OpenOfOtherSet", "honest lanes",
		replaceInRules("storer.go", "!view.isCurrent(open.Batch)", "open.Batch > view.number || open.Batch+lane.ExpiryBatchCount < view.number"),
		replaceInRules("verification.go", "view.verifier.MemberSet.FindMember", "m.config.FindVerifier(open.Batch).MemberSet.FindMember")),
	newMutation("NoRenewal", "progress",
		replaceInRules("certifier.go", "	if !isAwaited && !m.hasFreshCertificate(chunk) {", "	if !isAwaited && chunk.certificate == nil {")),
	newMutation("ReopenWhenSuperseded", "one holder|progress",
		replaceInRules("opener.go", "(o.hasOpened || !m.config.OpensAtOnce)", "!o.hasOpened")),
	newMutation("KeepQueueOnReopen", "order|progress",
		replaceInRules("opener.go", "			m.startOpening()\n		}\n	}\n}", "			m.startOpening()\nm.actions.Roles = nil\n		}\n	}\n}"),
		replaceInRules("opener.go", "			o.hasOpened, m.owner =", "if o.hasOpened { m.actions.Roles = nil }\n			o.hasOpened, m.owner =")),
	// The queue is the caller's, so this shows only that the simulation needs the rule.
	newMutation("NoKeyFloor", "exactly once", mutant.Substitution{
		Path: "internal/lab/lanesim/queue_test.go", Old: "c.firstAttemptBatches[key] < p.firstBatch", Replacement: "false",
	}),
	newMutation("RunAfterOpen", "exactly once", mutant.Substitution{
		Path: "internal/gateway/stream/state.go", Old: "GetLane(run.Member).Generation > 0", Replacement: "GetLane(run.Member) == nil",
	}),
	newMutation("NoForkCheck", "exactly once|order|identical streams", mutant.Substitution{
		Path: "internal/gateway/lane/apply.go", Old: "baseID != lane.ID", Replacement: "baseID != baseID",
	}),
	newMutation("AckBeforeSync", "availability", disableCondition("pool.go", "!chunk.isSynced")),
	newMutation("NoThreshold", "availability", disableCondition("verification.go", "signers.CountMembers() < view.getThreshold()")),
	newMutation("NoOpenSignatureCheck", "honest lanes",
		replaceInRules("verification.go", "crypto.VerifySignature(identityKey, open.BuildMessage(networkID), open.Signature)",
			"identityKey != open.ChunkKey")),
	newMutation("NoCutBound", "bounds", disableCondition("storer.go", "excess > remainingWeight")),
	newMutation("NoPoolBound", "bounds", replaceInRules("pool.go", "poolFactor = 2", "poolFactor = 1000")),
	newMutation("SignWithUnlistedKey", "progress",
		replaceInRules("signer.go", "keys.list[index] == m.config.Crypto.GetStorageKey()", "index >= 0")),
	newMutation("UnverifiedHeartbeats", "progress", replaceInRules("standby.go", "if isValid && s.generation", "if s.generation")),
}

func TestMutationsApply(t *testing.T) {
	for _, mutated := range mutations {
		mutant.ApplySubstitutions(t, mutated.name, mutated.substitutions)
	}
}

var violationPattern = regexp.MustCompile(`seed=(\d+): violation of ([a-z ]+) at .*`)

func TestMutationsAreDetected(t *testing.T) {
	if !*isMutationEnabled {
		t.Skip("needs -mutate")
	}
	for _, mutated := range mutations {
		t.Run(mutated.name, func(t *testing.T) {
			t.Parallel()
			binaryPath := mutant.BuildTestBinary(t, mutant.ApplySubstitutions(t, mutated.name, mutated.substitutions), ".")
			arguments := []string{"-test.run=^TestRandomHistories$", "-seeds=" + mutationSeedCount, "-properties=" + mutated.properties}
			output, err := exec.CommandContext(t.Context(), binaryPath, arguments...).CombinedOutput()
			require.Error(t, err, "the simulation passed without this rule")
			match := violationPattern.FindStringSubmatch(string(output))
			require.NotNil(t, match, "expected a violation in the output:\n%s", output)
			t.Log(match[0])
			require.Regexp(t, "^("+mutated.properties+")$", match[2])
			seed, err := strconv.ParseUint(match[1], 10, 64)
			require.NoError(t, err)
			require.NoError(t, runHistory(seed).violation, "the seed also fails without the mutation")
		})
	}
}
