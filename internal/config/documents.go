package config

import (
	"fmt"
	"io"
	"os"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// ReadDocumentFile returns the content of the file at path, which may have at most [document.MaxSize] bytes.
func ReadDocumentFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	content, err := io.ReadAll(io.LimitReader(file, document.MaxSize+1))
	if err == nil && len(content) > document.MaxSize {
		return nil, fmt.Errorf("%s is larger than %d bytes", path, document.MaxSize)
	}
	return content, err
}

// LoadGenesis reads the genesis file at path and checks its structure. It verifies no key or signature.
func LoadGenesis(path string) (*document.Genesis, error) {
	content, err := ReadDocumentFile(path)
	if err != nil {
		return nil, fmt.Errorf("read genesis: %w", err)
	}
	genesis, err := document.ParseGenesis(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return genesis, nil
}

// LoadTrustStore reads the genesis file at path and verifies all its keys and signatures.
func LoadTrustStore(path string) (*document.Genesis, *protocol.TrustStore, error) {
	genesis, err := LoadGenesis(path)
	if err != nil {
		return nil, nil, err
	}
	trust, err := genesis.NewTrustStore()
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return genesis, trust, nil
}
