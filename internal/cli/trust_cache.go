package cli

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/handoverlog"
)

const (
	// cacheVariable turns the cache off if it is "off".
	cacheVariable = "LAKETON_CACHE"
	// From these counts on, verifying takes about as long as a command's other work.
	minCachedHandoverCount = 16
	minCachedMemberCount   = 32
	progressInterval       = time.Second
)

// openHandoverCache returns nil if the cache is turned off or the user has no usable directories. The secret is
// kept apart from the cache, so that a cache directory from elsewhere, such as a build system's, counts for nothing.
func openHandoverCache(genesis *document.Genesis) *handoverlog.Cache {
	cacheDirectory, cacheErr := os.UserCacheDir()
	configDirectory, configErr := os.UserConfigDir()
	if os.Getenv(cacheVariable) == "off" || cacheErr != nil || configErr != nil {
		return nil
	}
	secretPath := filepath.Join(configDirectory, "laketon", "cache-secret")
	secret, err := config.LoadToken(secretPath)
	saveSecret := func() error { return nil }
	if errors.Is(err, fs.ErrNotExist) {
		secret = rand.Text() + rand.Text()
		saveSecret = sync.OnceValue(func() error {
			return errors.Join(os.MkdirAll(filepath.Dir(secretPath), 0o700), atomicfile.CreateFile(secretPath, []byte(secret+"\n"), 0o600))
		})
	} else if err != nil {
		return nil
	}
	return handoverlog.NewCache(filepath.Join(cacheDirectory, "laketon"), []byte(secret), saveSecret, genesis)
}

// validateGenesisOnce returns the trust store of genesis. It verifies the members' signatures unless cache, which may be nil, records that.
func validateGenesisOnce(genesis *document.Genesis, cache *handoverlog.Cache) (*protocol.TrustStore, error) {
	if cache == nil || len(genesis.Members) < minCachedMemberCount {
		return genesis.NewTrustStore()
	}
	if cache.HasGenesis() {
		return protocol.RestoreTrustStore(genesis.GetDecoded(), nil)
	}
	trust, err := genesis.NewTrustStore()
	if err == nil {
		_ = cache.SaveGenesis() // After an error, the next command only takes longer.
	}
	return trust, err
}

// newHandoverProgress returns a [protocol.TrustHooks.ReportProgress] that prints a line for each second of continuous work.
func newHandoverProgress(output io.Writer) func(*protocol.Handover) {
	var mutex sync.Mutex
	var printedAt time.Time
	var previousNumber uint32
	return func(handover *protocol.Handover) {
		mutex.Lock()
		defer mutex.Unlock()
		now, number := time.Now(), handover.Update.Number
		if printedAt.IsZero() || number == previousNumber+1 {
			printedAt = now
		} else if now.Sub(printedAt) >= progressInterval {
			printedAt = now
			_, _ = fmt.Fprintf(output, "verified the handovers up to member set %d, of %s\n", number, document.FormatTime(handover.Certificate.Header.TimeUnixMillis))
		}
		previousNumber = number
	}
}
