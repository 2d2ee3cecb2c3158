package config

import (
	"bufio"
	"bytes"
	"errors"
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

var errTooLarge = fmt.Errorf("larger than %d bytes, without one smaller UTF-8 document on each line", document.MaxSize)

// ReadDocuments passes the results of [document.SplitDocuments] on input to visit, which may retain them. Input that is larger
// than [document.MaxSize], such as ten years of handovers, must be UTF-8 with one document on each line.
func ReadDocuments(input io.Reader, visit func(data []byte) error) error {
	head, err := io.ReadAll(io.LimitReader(input, document.MaxSize+1))
	if err != nil {
		return err
	}
	if len(head) <= document.MaxSize {
		for _, data := range document.SplitDocuments(head) {
			if err := visit(data); err != nil {
				return err
			}
		}
		return nil
	}
	lines := bufio.NewScanner(io.MultiReader(bytes.NewReader(bytes.TrimPrefix(head, []byte("\ufeff"))), input))
	for lines.Buffer(nil, document.MaxSize); lines.Scan(); {
		if line := bytes.Trim(lines.Bytes(), " \t\r"); len(line) == 0 {
			continue
		} else if line[0] != '{' || line[len(line)-1] != '}' {
			return errTooLarge
		} else if err := visit(bytes.Clone(line)); err != nil {
			return err
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return errTooLarge
	}
	return lines.Err()
}

// maxListedByteCount admits about 100,000 handovers.
const maxListedByteCount = 256 << 20

// ListDocuments returns what [ReadDocuments] finds in the file at path.
func ListDocuments(path string) (documents [][]byte, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return CollectDocuments(path, file)
}

// CollectDocuments is [ListDocuments] for file, the open file at path.
func CollectDocuments(path string, file io.Reader) (documents [][]byte, err error) {
	input := &io.LimitedReader{R: file, N: maxListedByteCount + 1}
	err = ReadDocuments(input, func(data []byte) error {
		documents = append(documents, data)
		return nil
	})
	if input.N == 0 {
		return nil, fmt.Errorf("%s is larger than %d bytes", path, maxListedByteCount)
	} else if errors.Is(err, errTooLarge) {
		return nil, fmt.Errorf("%s is %w", path, err)
	} else if err != nil {
		return nil, err
	}
	return documents, nil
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
