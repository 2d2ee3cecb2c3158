package signer

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/signer/signertest"
	"laketon.example/laketon/internal/slowtest"
)

func TestRecordTornAtEveryByteStartsUnaided(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, test := range map[string]struct {
		lastRound      uint64
		attachmentSize int
		stride         int
	}{
		"empty ring block":          {3, 50, 1},
		"recycled block":            {40, 50, 1},
		"three blocks and wrapping": {59, 2 * blockSize, 127},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t).signRounds(1, test.lastRound)
			before, request := f.getContents(), buildPrepare(test.lastRound+1)
			request.Attachment = bytes.Repeat([]byte{0xee}, test.attachmentSize)
			f.requireSigned(request)
			after, written := f.getContents(), f.log.getLastRecord()
			torn := slices.Clone(before[0])
			for size := 0; !bytes.Equal(torn, after[0]); size++ {
				if size%test.stride == 0 {
					for _, contents := range [][2][]byte{{torn, torn}, {before[0], torn}, {torn, after[1]}} {
						restarted := loadFixture(t, contents).restartSigner()
						require.False(t, restarted.IsLost(), "size=%d", size)
						require.Equal(t, bytes.Equal(contents[1], after[1]), restarted.GetSequence() == written.sequence)
						restarted.requireRefused(buildRequest(protocol.TypePrepare, test.lastRound, 2), ErrConflict)
						restarted.requireSigned(request)
					}
				}
				offset := computeRecordOffset(written.startBlock+uint64(size/blockSize)) + size%blockSize
				torn[offset] = after[0][offset]
			}
		})
	}
}

func TestDamagedSyncedRecordMakesTheLogLost(t *testing.T) {
	f := newFixture(t).signRounds(1, 40)
	target := *f.log.records[len(f.log.records)-2]
	target.attachment = "\x01"
	for index := range blockPrefixSize + frameHeaderSize + len(codec.Encode(&target)) {
		contents := f.getContents()
		contents[index%2][computeRecordOffset(target.startBlock)+index] ^= 1
		require.True(t, loadFixture(t, contents).restartSigner().IsLost(), "index=%d", index)
	}
	t.Run("last two records in both copies", func(t *testing.T) {
		content := f.getContents()[0]
		content[computeRecordOffset(38)+100] ^= 1
		content[computeRecordOffset(39)+100] ^= 1
		damaged := loadFixture(t, [2][]byte{content, content}).restartSigner()
		require.True(t, damaged.IsLost())
		require.NoError(t, damaged.RecordHorizon(Position{Round: 41}))
		require.False(t, damaged.restartSigner().IsLost())
	})
}

func TestLostStateLastsUntilHorizonOrAcceptedRisk(t *testing.T) {
	intact := newFixture(t).signRounds(1, 40).getContents()[0]
	damaged := slices.Clone(intact)
	damaged[computeRecordOffset(36)+100] ^= 1
	for name, contents := range map[string][2][]byte{
		"first copy empty": {nil, intact}, "second copy empty": {intact, nil}, "both empty": {}, "both damaged": {damaged, damaged},
	} {
		t.Run(name, func(t *testing.T) {
			f := loadFixture(t, contents).restartSigner().restartSigner()
			f.requireRefused(buildPrepare(50), ErrLogLost)
			require.NoError(t, f.RecordHorizon(Position{Round: 50}))
			require.False(t, f.IsLost() || f.restartSigner().IsLost() || f.IsRiskAccepted())
			f.requireRefused(buildPrepare(50), ErrStale)
			f.signRounds(51, 52).restartSigner().signRounds(53, 99).restartSigner().requireIntact(99)

			f = loadFixture(t, contents)
			require.NoError(t, AcceptRisk(f.getCopies(), testOptions))
			require.False(t, f.restartSigner().IsLost())
			require.Equal(t, name != "both empty", f.Contains(Position{Round: 40}, buildPrepare(40).Statement))
			for round := range uint64(40) {
				f.Release(f.GetSequence())
				f.requireSigned(buildRequest(protocol.TypeSkip, 41+round, 0))
			}
			require.True(t, f.restartSigner().IsRiskAccepted())
			require.False(t, f.signRounds(90, 90).IsRiskAccepted() || f.restartSigner().IsRiskAccepted())
		})
	}
}

func TestInterruptedRepairKeepsItsVerdict(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFixture(t)
	initial := f.getContents()[0]
	old := f.signRounds(1, 5).getContents()[0]
	recent := f.signRounds(6, 97).getContents()[0]
	current := f.signRounds(98, 100).getContents()[0]
	torn, damaged := slices.Clone(current), slices.Clone(current)
	torn[computeRecordOffset(99)+100] ^= 1
	damaged[computeRecordOffset(97)+100] ^= 1
	for name, test := range map[string]struct {
		content []byte
		isLost  bool
	}{
		"initial backup": {initial, false}, "backup older than the ring": {old, false}, "recent backup": {recent, false},
		"torn": {torn, false}, "damaged": {damaged, true}, "empty": {nil, true},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(80) {
				random := rand.New(rand.NewPCG(seed, 0))
				contents := [2][]byte{current, current}
				contents[seed%2] = test.content
				f := loadFixture(t, contents)
				for range 2 {
					for _, file := range f.files {
						file.FailAfter(random.IntN(24))
					}
					if err := f.openSigner(); err != nil {
						require.ErrorIs(t, err, signertest.ErrInjected)
					}
					f.losePower(random)
				}
				require.Equal(t, test.isLost, f.restartSigner().IsLost(), "seed=%d", seed)
				require.EqualValues(t, 100, f.GetSequence(), "seed=%d", seed)
				if !test.isLost {
					// The repaired copy suffices by itself.
					f.losePower(random)
					f.files[1-seed%2] = signertest.NewFile(initial)
					f.restartSigner().requireIntact(100)
				}
			}
		})
	}
}

func TestBackupFromBeforeTheLogWasRecreated(t *testing.T) {
	backup := newFixture(t).signRounds(1, 100).getContents()[0]
	f := loadFixture(t, [2][]byte{}).restartSigner()
	require.NoError(t, f.RecordHorizon(Position{Round: 200}))
	f.signRounds(201, 203)
	f.files[0] = signertest.NewFile(backup)
	require.True(t, f.restartSigner().IsLost())
	require.NoError(t, AcceptRisk(f.getCopies(), testOptions))
	f.restartSigner().requireRefused(buildRequest(protocol.TypePrepare, 203, 2), ErrStale)
	f.signRounds(204, 260).restartSigner().requireIntact(260)
}

func TestRefuseIncompatibleLog(t *testing.T) {
	f := newFixture(t).signRounds(1, 2)
	expected := f.getContents()
	otherOwner, otherSize := testOptions, testOptions
	otherOwner.OwnerKey[0]++
	otherSize.BlockCount++
	_, err := Open(protocol.Hash{1}, hashKeys(1), f.getCopies(), testOptions)
	require.ErrorIs(t, err, ErrLogIncompatible)
	for _, options := range []Options{otherOwner, otherSize} {
		_, err = Open(testNetworkID, hashKeys(1), f.getCopies(), options)
		require.ErrorIs(t, err, ErrLogIncompatible)
	}
	require.Equal(t, expected, f.getContents())
	copy(expected[1], encodeFrame(append([]byte(logMagic), logVersion+1)))
	require.ErrorContains(t, loadFixture(t, expected).openSigner(), "logVersion=4, expected 1 to 3")
}

// TestRandomFaultsForgetNoStatement interleaves requests with power losses,
// process kills and restored backups of one copy, none of which may lose the log.
func TestRandomFaultsForgetNoStatement(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(25) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			random, f := rand.New(rand.NewPCG(seed, 1)), newFixture(t)
			backups := [][2][]byte{f.getContents()}
			var published []Request
			for step := range uint64(300) {
				isCrashing := random.IntN(6) == 0
				if isCrashing {
					f.files[0].FailAfter(random.IntN(4))
					f.files[1].FailAfter(random.IntN(4))
				}
				round := 1 + step/4 + random.Uint64N(2)
				request := buildRequest(protocol.StatementType(1+random.IntN(5)), round, byte(random.IntN(2)))
				request.Attachment = bytes.Repeat([]byte{byte(step)}, random.IntN(MaxAttachmentSize>>random.IntN(12)))
				f.Release(f.GetSequence())
				if random.IntN(30) == 0 {
					if f.RecordHorizon(request.Position) == nil {
						published = append(published, request)
					}
				} else if _, err := f.Sign(request); err == nil {
					for _, earlier := range published {
						require.False(t, request.Statement.ConflictsWith(&earlier.Statement), "step=%d", step)
					}
					published = append(published, request)
				}
				if !isCrashing {
					continue
				}
				switch index := random.IntN(2); random.IntN(3) {
				case 0:
					f.files[0].FailAfter(-1)
					f.files[1].FailAfter(-1)
				case 1:
					f.files[index] = signertest.NewFile(backups[random.IntN(len(backups))][index])
					fallthrough
				default:
					f.losePower(random)
				}
				require.False(t, f.restartSigner().IsLost(), "step=%d", step)
				backups = append(backups, f.getContents())
				for _, earlier := range published {
					require.True(t, f.Contains(earlier.Position, earlier.Statement), "step=%d", step)
				}
			}
			require.Greater(t, len(published), 50)
		})
	}
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add(codec.Encode(&record{entry: entry{Statement: buildPrepare(1).Statement}, sequence: 1, attachment: "certificate"}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		ring := make(ringImage, maxRecordBlockCount*blockSize)
		copy(ring, encoded)
		ring.decodeRecord(0)
		expected := new(record)
		if codec.Decode(encoded, expected) != nil {
			return
		}
		require.Equal(t, encoded, codec.Encode(expected))
		expected.blockCount, expected.startBlock, expected.sequence = expected.computeBlockCount(), 0, max(1, expected.sequence)
		copy(ring, expected.encodeBlocks())
		require.Equal(t, expected, ring.decodeRecord(0))
	})
}

func FuzzOpenOverwrittenLog(f *testing.F) {
	intact := newFixture(f).signRounds(1, 40).getContents()[0]
	f.Add(uint32(computeRecordOffset(36)), []byte("overwritten"))
	f.Add(uint32(0), make([]byte, 2*blockSize))
	f.Fuzz(func(t *testing.T, offset uint32, patch []byte) {
		content := slices.Clone(intact)
		copy(content[int(offset)%len(content):], patch)
		if opened := loadFixture(t, [2][]byte{content, intact}).restartSigner(); !opened.IsLost() {
			opened.requireIntact(40)
		}
	})
}
